"""Builds one program of apps/, and runs it with and without the agent against one monitor."""

import collections
import os
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.java import javac, maven_libraries
from harness.script import give_up, instant
from harness.up import UpCluster

APPS = Path(__file__).resolve().parent / "apps"
PAID = """
show k
rule paid {
  when any sends Release(k: k)
  must be preceded by any sends Ack(k: k) within 1m
}
"""


class Run(UpCluster):
    def __init__(self, main, rules=PAID, pom="pom.xml"):
        super().__init__()
        self.main, self.rules, self.pom = main, rules, pom

    def set_up(self):
        sources = APPS / "Base.java", APPS / f"{self.main}.java"
        libraries = maven_libraries(APPS / self.pom)
        self.class_path = javac(libraries, self.work / "classes", "-nowarn", *sources)
        self.start_monitors("512m", "--monitors", 1, "--rules", self.file("a.rules", self.rules))

    def command(self, agent, *arguments, options=()):
        flags = [self.agent_flag("app")] if agent else []
        program = ["-cp", self.class_path, f"app.{self.main}", *map(str, arguments)]
        return ["java", "-Xmx256m", *options, *flags, *program]

    def play(self, agent, *arguments, options=(), limit=120):
        """The exit code, or None if it was still running at the limit, and the output."""
        command = self.command(agent, *arguments, options=options)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        try:
            done = subprocess.run(command, timeout=limit, check=False, **pipes)
            return done.returncode, done.stdout.decode()
        except subprocess.TimeoutExpired as late:
            return None, (late.stdout or b"").decode()

    def verdicts(self, *arguments, options=(), gaps_are_fine=False):
        """Compares the verdicts that the program knows to be true with the monitor's."""
        code, output = self.play(True, *arguments, options=options)
        expected = [words for words in facts(output, "expect")]
        if code != 0 or not expected:
            give_up(f"the program ended with {code}\n{output[-2000:]}")
        if "no monitor has answered" in output:
            give_up("the JVM ran before it reached the monitor")
        moment = time.time() + 3
        while instant(self.read("status")[0]["checkedThrough"]) < moment:
            if time.time() > moment + 60:
                give_up("checkedThrough did not reach the end of the run")
            time.sleep(0.5)
        reports, gaps = self.read("reports"), self.read("gaps")
        reported = {(it["rule"], it["bindings"].get("k")): it for it in reports}
        flows = collections.defaultdict(collections.Counter)
        for rule, key, verdict in expected:
            if (rule, key) in reported:
                assumed = reported[rule, key].get("assumptions")
                outcome = "right" if verdict == "violated" else "false reports"
                flows[key.split("/")[0], rule]["with no assumption"] += (
                    outcome != "right" and not assumed
                )
            elif any(covers(gap, rule, key) for gap in gaps):
                outcome = "under a gap"
            else:
                outcome = "right" if verdict == "held" else "silent misses"
            flows[key.split("/")[0], rule][outcome] += 1
        for (flow, rule), counts in sorted(flows.items()):
            print(
                f"{flow}, rule {rule}:",
                ", ".join(f"{n} {what}" for what, n in sorted((+counts).items())),
            )
        total = sum(flows.values(), collections.Counter())
        wrong = "false reports", "silent misses", "under a gap"
        if total["under a gap"] and not total[wrong[0]] + total[wrong[1]]:
            if any(not gap.get("keys") and not gap.get("beforeJoining") for gap in gaps):
                give_up(f"a wide gap: {gaps[0]['reason']}")
        print(", ".join(f"{total[it]} {it}" for it in wrong), f"in {len(expected)} verdicts")
        return int(any(total[it] for it in wrong[: 2 if gaps_are_fine else 3]))


def facts(output, name):
    """The words of each line that begins with the name and a tab."""
    return [line.split("\t")[1:] for line in output.splitlines() if line.startswith(name + "\t")]


def covers(gap, rule, key):
    keys = gap.get("keys")
    return (
        not gap.get("beforeJoining")
        and rule in (gap.get("rules") or [rule])
        and (not keys or any(named.get("k", key) == key for named in keys))
    )


# The second rule forbids the order that the first demands, so a lost order shows both ways.
BOTH_WAYS = (
    PAID
    + """
rule too-early {
  when any sends Release(k: k)
  must not be preceded by any sends Ack(k: k) within 1m
}
"""
)


def use_jdk(variable, what):
    """Compiles and runs everything with the JDK whose home this variable names."""
    home = Path(os.environ.get(variable, ""))
    if not (home / "bin/javac").exists():
        give_up(f"set {variable} to the home of {what}")
    os.environ["PATH"] = f"{home}/bin:{os.environ['PATH']}"
    return home / "bin/java"
