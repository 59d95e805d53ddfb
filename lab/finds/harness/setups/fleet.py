"""Five monitors from `up`, and members of a Pekko cluster that take routes on their input.

AKKA=1 runs the members on Akka.
"""

import os
import re
import shutil
import signal
import time
from collections.abc import Collection, Iterable
from typing import NamedTuple

from ..api import Json
from ..java import javac, maven_libraries
from ..network import blackhole, own_loopback
from ..processes import execute, send_signal
from ..program import Program
from ..reports import covers_node, covers_rule, covers_time, reported
from ..script import FINDS, PORT
from ..up import UpCluster

SOURCES = FINDS / "harness/apps/fleet"
AKKA = os.environ.get("AKKA") == "1"
AKKA_OPTIONS = [
    "-Dframework.group=com.typesafe.akka",
    "-Dframework.name=akka",
    "-Dframework.version=2.6.21",
]


class Got(NamedTuple):
    """A receive, as the program printed it."""

    type: str
    k: str
    node: str
    actor: str
    life: str
    id: str
    parent: str
    own: str
    at: float


def libraries() -> str:
    return maven_libraries(SOURCES / "pom.xml", *(AKKA_OPTIONS if AKKA else []))


def branded(text: str) -> str:
    return text.replace("org.apache.pekko", "akka").replace("pekko", "akka") if AKKA else text


def enter_own_network() -> None:
    libraries()  # Maven may need the network that is about to be left.
    own_loopback()


def host(number: int) -> str:
    return f"127.0.0.{11 + number}"


class Member(Program):
    def lose(self, routes: list[str]) -> None:
        """Runs routes of one receive each while the agent's ring is full, so that they are lost."""
        agent, quiet, got = self.agent_pid(), len(self.lines("quiet")), len(self.lines("got"))
        send_signal(agent, signal.SIGSTOP)
        self.tell("noise 300000")
        self.wait_for("quiet", quiet + 1)
        self.tell("\n".join(routes))
        self.wait_for("got", got + len(routes))
        time.sleep(0.3)
        send_signal(agent, signal.SIGCONT)


class FleetRun(UpCluster):
    """Uses the ports PORT to PORT+39 on loopback."""

    def __init__(self, rules: str, *up: object, install: bool = True) -> None:
        super().__init__()
        self.rules, self.up, self.install = rules, up, install

    def set_up(self) -> None:
        originals = SOURCES.glob("*.java")
        sources = [self.file(source.name, branded(source.read_text())) for source in originals]
        self.class_path = javac(libraries(), self.work / "classes", "-nowarn", *sources)
        rules = self.file("case.rules", self.rules)
        self.start_monitors("384m", *self.up, *(["--rules", rules] if self.install else []))

    def address(self, number: int) -> str:
        return f"{host(number)}:{PORT + 30 + number}"

    def start(
        self,
        name: str,
        number: int,
        seeds: Iterable[int] = (0,),
        system: str = "shop",
        journal: str = "journal",
        options: Iterable[str] = (),
        agent: str | None = "",
        user: int | None = None,
    ) -> Member:
        """Starts Fleet.java at the address of this number. With agent=None it has no agent."""
        (self.work / journal).mkdir(exist_ok=True)
        command = ["java", *([] if agent is None else [self.agent_flag(name) + agent])]
        command += ["-Xmx200m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
        command += [f"-Djournal={self.work / journal}", *map(branded, options)]
        command += ["-cp", self.class_path, "Fleet", name, system, self.address(number)]
        command += [",".join(map(self.address, seeds))]
        if user:
            command = self.for_user(command, user)
        member = Member(name, command, self.work / f"{name}-{len(self.programs)}.log")
        self.programs.append(member)
        return member

    def for_user(self, command: list[str], user: int) -> list[str]:
        """The command for another user, with copies of the files that it names. It needs TLS."""
        home = self.work / f"user-{user}"
        home.mkdir()
        self.work.chmod(0o755)
        (jar,) = re.findall(r"^-javaagent:([^=]+)", command[1])
        (credentials,) = re.findall(r"credentials=([^,]+)", command[1])
        for path in (jar, credentials, *libraries().split(os.pathsep)):
            copy = home / os.path.basename(path)
            if os.path.isdir(path):
                shutil.copytree(path, copy)
            else:
                shutil.copy(path, copy)
            command = [word.replace(path, str(copy)) for word in command]
        execute("chown", "-R", user, home)
        return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups", *command]

    def cut_user_off(self, user: int, cut: bool) -> None:
        """Drops all that this user's processes send."""
        blackhole(cut, "uidrange", f"{user}-{user}")

    def cut_members_off(self, these: Collection[int], those: Collection[int], cut: bool) -> None:
        """Drops what passes between two sets of addresses."""
        pairs = [(host(one), host(other)) for one in these for other in those]
        for source, target in pairs + [(other, one) for one, other in pairs]:
            blackhole(cut, "from", source, "to", target)

    def receives(self) -> list[Got]:
        """What the programs say that their actors received, in the order of the clock."""
        lines = [line.split() for program in self.programs for line in program.lines("got")]
        whole = [Got._make([*line[:8], int(line[8]) / 1e6]) for line in lines if len(line) == 9]
        return sorted(whole, key=lambda got: got.at)


def under_gap(gaps: list[Json], rule: str, got: Got, slack: float = 0.05) -> bool:
    """Whether a gap may cover a trigger. It errs towards yes, and ignores the gap's key ranges."""
    return any(
        covers_rule(gap, rule)
        and covers_time(gap, got.at, slack)
        and not gap.get("beforeJoining")
        and covers_node(gap, got.node)
        and (not gap.get("keys") or any(str(it.get("k", got.k)) == got.k for it in gap["keys"]))
        for gap in gaps
    )


def missed(
    run: FleetRun,
    reports: list[Json],
    gaps: list[Json],
    rule: str,
    trigger: str,
    keys: Collection[str],
) -> set[str]:
    """The keys whose trigger has neither a report of the rule nor a gap."""
    told = reported(reports, rule)
    return {
        got.k
        for got in run.receives()
        if got.type == trigger
        and got.k in keys
        and got.k not in told
        and not under_gap(gaps, rule, got)
    }
