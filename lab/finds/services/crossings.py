"""What the finds about crossings share: a monitor, services with the agent, Kafka and PostgreSQL.

A service is a Scala file beside this one, with Support.scala. It prints the right verdict for each
trigger, and `judge` compares those with the reports and gaps.
"""

import collections
import json
import os
import pathlib
import shutil
import socket
import sys
import zipfile

sys.dont_write_bytecode = True
from harness.processes import execute, launch
from harness.script import PORT, give_up, wait_for
from harness.up import UpCluster

HERE = pathlib.Path(__file__).resolve().parent
KAFKA, POSTGRES = PORT + 30, PORT + 32


def listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Service:
    def __init__(self, process, log):
        self.process, self.log = process, log

    def lines(self, kind):
        text = self.log.read_text(errors="replace").splitlines()
        return [line.split("\t")[1:] for line in text if line.startswith(kind + "\t")]

    def await_line(self, kind, limit=120):
        wait_for(lambda: self.lines(kind) or self.process.poll() is not None, limit, 0.1)
        if not self.lines(kind):
            give_up(f"{self.log.stem} did not say '{kind}'\n{self.log.read_text()[-3000:]}")
        return self


class Crossings(UpCluster):
    postgres = None

    def tear_down(self):
        if self.postgres:
            self.postgres.send_signal(2)
            self.postgres.wait()
        super().tear_down()

    def class_path(self, pom, *options):
        plugin = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"
        execute(
            "mvn", "-B", "-q", "-f", pom, *options, plugin, f"-Dmdep.outputFile={self.work}/path"
        )
        return (self.work / "path").read_text()

    def with_client(self, version):
        """The services' libraries, with this release of kafka-clients."""
        return self.class_path(HERE / "pom.xml", f"-Dkafka.client={version}")

    def build(self, *sources):
        self.libraries = self.with_client(os.environ.get("CLIENT", "3.8.0"))
        (self.work / "classes").mkdir()
        compiler = (
            "java",
            "-Xss8m",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            self.libraries,
            "scala.tools.nsc.Main",
        )
        sources = [HERE / it for it in ("Support.scala", *sources)]
        execute(*compiler, "-usejavacp", "-nowarn", "-d", self.work / "classes", *sources)

    def monitor(self, rules="paid.rules", monitors=1, declarations=""):
        file = self.file(rules, declarations + (HERE / rules).read_text())
        self.start_monitors("512m", "--monitors", monitors, "--rules", file)

    def run(self, name, *command):
        self.processes.append(launch(command, self.work / f"{name}.log"))
        return self.processes[-1]

    def service(self, name, *arguments, link=False, agent=True, libraries=None):
        flag = [self.agent_flag(name) + (",link-hosts=127.0.0.1" if link else "")] if agent else []
        java = os.environ.get("APP_JAVA", "java"), *flag, "-Xmx384m", "-XX:TieredStopAtLevel=1"
        quiet = "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"
        program = (
            "-cp",
            f"{self.work}/classes:{libraries or self.libraries}",
            "Main",
            PORT,
            *arguments,
        )
        return Service(self.run(name, *java, quiet, *program), self.work / f"{name}.log")

    def start_kafka(self):
        settings = self.work / "kafka.properties"
        if not settings.exists():
            self.broker = self.class_path("lab/services/broker/pom.xml")
            settings.write_text(
                f"""
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@127.0.0.1:{KAFKA + 1}
                listeners=PLAINTEXT://127.0.0.1:{KAFKA},CONTROLLER://127.0.0.1:{KAFKA + 1}
                controller.listener.names=CONTROLLER
                log.dirs={self.work}/kafka
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                share.coordinator.state.topic.replication.factor=1
                share.coordinator.state.topic.min.isr=1
                group.initial.rebalance.delay.ms=0"""
            )
            tool = "java", "-XX:TieredStopAtLevel=1", "-cp", self.broker, "kafka.tools.StorageTool"
            execute(*tool, "format", "-t", "c2VydmljZXMtZXhhbXBsZQ", "-c", settings)
        java = "java", "-Xmx512m", "-XX:TieredStopAtLevel=1"
        broker = self.run("kafka", *java, "-cp", self.broker, "kafka.Kafka", settings)
        wait_for(lambda: listening(KAFKA), 90) or give_up("Kafka did not start")
        return broker

    def start_postgres(self):
        tools = max(pathlib.Path("/usr/lib/postgresql").glob("*/bin"), default=None)
        tools or give_up("this needs Debian's postgresql")
        data, user = self.work / "pg", []
        data.mkdir()
        if os.getuid() == 0:
            self.work.chmod(0o755)
            shutil.chown(data, "postgres")
            user = "setpriv --reuid postgres --regid postgres --clear-groups".split()
        execute(*user, tools / "initdb", "-D", data, "-U", "postgres", "-A", "trust", "--no-sync")
        address = "-h", "127.0.0.1", "-p", POSTGRES
        self.postgres = self.run(
            "postgres", *user, tools / "postgres", "-D", data, *address, "-k", "", "-F"
        )
        self.psql = tools / "psql", "-X", "-q", "-v", "ON_ERROR_STOP=1", *address, "-U", "postgres"
        up = wait_for(lambda: self.sql("select 1;", check=False).returncode == 0, 60)
        up or give_up("PostgreSQL did not start")
        (jar,) = (it for it in self.libraries.split(":") if "pekko-persistence-jdbc" in it)
        self.sql(zipfile.ZipFile(jar).read("schema/postgres/postgres-create-schema.sql").decode())

    def sql(self, text, check=True):
        return execute(*self.psql, input=text, check=check)

    def judge(self, *services, may_have_gaps=()):
        """Prints each flow's outcomes, and returns their totals. A gap is right only in the named flows."""
        reports, gaps = self.settle(3)
        if os.environ.get("SHOW"):
            print(self.causeline("reports"), self.causeline("gaps"))
        reports = self.read_all("reports")
        reported = {(it["rule"], it["bindings"].get("k")): it for it in reports}
        outcomes = collections.defaultdict(collections.Counter)
        for service in services:
            for line in service.log.read_text(errors="replace").splitlines():
                if line.startswith(("note\t", "causeline:")):
                    print(f"{service.log.stem}: {line.removeprefix('note').strip()[:250]}")
            for rule, key, verdict in service.lines("expect"):
                if report := reported.get((rule, key)):
                    outcome = "right" if verdict == "violated" else "false reports"
                    if verdict == "held" and not report.get("assumes"):
                        outcomes[key.split("/")[0], rule]["of them with no assumption"] += 1
                elif any(covers(gap, rule, key) for gap in gaps):
                    fair = key.split("/")[0] in may_have_gaps
                    outcome = "fairly unchecked" if fair else "under a gap"
                else:
                    outcome = "right" if verdict == "held" else "silent misses"
                outcomes[key.split("/")[0], rule][outcome] += 1
        for (flow, rule), counts in outcomes.items():
            print(
                f"{flow}, rule {rule}:", ", ".join(f"{n} {it}" for it, n in sorted(counts.items()))
            )
        outcomes or give_up("no service named a trigger")
        return sum(outcomes.values(), collections.Counter())

    def read_all(self, what):
        return [
            json.loads(it) for it in self.causeline(what, "--json", "--limit", 100000).splitlines()
        ]


def covers(gap, rule, key):
    keys = gap.get("keys")
    named = not keys or any(it.get("k", key) == key for it in keys)
    return not gap.get("beforeJoining") and rule in (gap.get("rules") or [rule]) and named


def conclude(total):
    """Prints the last line, and exits."""
    bare = total.pop("of them with no assumption", 0)
    print(
        f"{total['false reports']} false reports ({bare} name no assumption), {total['silent misses']} silent misses"
        f" and {total['under a gap']} under a needless gap, in {total.total()} verdicts"
    )
    wrong = total["false reports"] + total["silent misses"] + total["under a gap"]
    sys.exit(1 if wrong else 0)
