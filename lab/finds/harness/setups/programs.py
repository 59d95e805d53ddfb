"""Five monitors from `up`, and the small Pekko programs of apps/programs."""

from collections.abc import Iterable

from ..api import Json
from ..java import javac, maven_libraries
from ..network import own_loopback
from ..program import Program
from ..reports import covers_rule, covers_time
from ..script import FINDS
from ..up import UpCluster

SOURCES = FINDS / "harness/apps/programs"


def libraries() -> str:
    return maven_libraries(SOURCES / "pom.xml")


def enter_own_network() -> None:
    libraries()  # Maven may need the network that is about to be left.
    own_loopback()


class ProgramRun(UpCluster):
    def __init__(self, rules: str, *sources: str) -> None:
        super().__init__()
        self.rules, self.sources = rules, [SOURCES / name for name in sources]

    def set_up(self) -> None:
        self.class_path = javac(libraries(), self.work / "classes", "-nowarn", *self.sources)
        self.start_monitors("384m", "--rules", self.file("case.rules", self.rules))

    def start(
        self,
        name: str,
        main: str,
        *arguments: object,
        options: Iterable[str] = (),
        agent_options: str = "",
    ) -> Program:
        jvm = ["-Xmx300m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", *options]
        flag = self.agent_flag(name) + agent_options
        command = ["java", flag, *jvm, "-cp", self.class_path, main, *arguments]
        self.programs.append(Program(name, command, self.work / f"{name}-{len(self.programs)}.log"))
        return self.programs[-1]


def under_gap(gaps: list[Json], rule: str, key: str, moment: float, slack: float = 0.02) -> bool:
    """Whether a gap may cover a trigger. It errs towards yes, and ignores nodes and key ranges."""
    return any(
        covers_rule(gap, rule)
        and covers_time(gap, moment, slack)
        and not gap.get("beforeJoining")
        and (not gap.get("keys") or any(str(named.get("k")) == key for named in gap["keys"]))
        for gap in gaps
    )
