"""Lists where a young JVM gives up compiled code, and what it compiles late."""

import re
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from . import rounds
from .results import AGENT, PLAIN

LATE_FROM, LATE_UNTIL = 40, 80
TRAP = re.compile(
    r"<uncommon_trap thread=[^>]* reason='(\w+)'[^>]* stamp='([\d.]+)'>(.*?)</uncommon_trap>", re.S
)
FRAME = re.compile(r"<jvms bci='(\d+)' method='(\S+) (\S+)")
OPTIMISED = re.compile(
    r"<nmethod [^>]*compiler='c2'[^>]* insts_offset='(\d+)' stub_offset='(\d+)'[^>]* stamp='([\d.]+)'"
)


class Logged(rounds.Copies):
    """Copies whose compilers keep a log."""

    def flags(self, copy: int, node: int) -> list[str]:
        log = f"-XX:LogFile={self.folder}/{self.arms[copy]}-{node}.xml"
        logging = ["-XX:+UnlockDiagnosticVMOptions", "-XX:+LogCompilation", log]
        return logging + super().flags(copy, node)


def describe(arm: str, log: str) -> list[str]:
    sizes = [(float(age), int(end) - int(start)) for start, end, age in OPTIMISED.findall(log)]
    traps = [(float(age), why, FRAME.findall(frames)) for why, age, frames in TRAP.findall(log)]
    lines = []
    for start, end in (0, LATE_FROM), (LATE_FROM, LATE_UNTIL):
        own: Counter[str] = Counter()
        for age, why, frames in traps:
            if start <= age < end and any("causeline.agent" in owner for _, owner, _ in frames):
                names = [f"{owner.rpartition('.')[2]}.{name}" for _, owner, name in frames]
                own[f"{why} at {names[0]}:{frames[0][0]}, in {names[-1]}"] += 1
        kilobytes = sum(size for age, size in sizes if start <= age < end) // 1000
        count = sum(start <= age < end for age, _, _ in traps)
        lines.append(
            f"{arm}, {start} to {end} s: {kilobytes} KB optimised,"
            f" {count} traps, {own.total()} of them in the agent"
        )
        lines += [f"  {times:3} {place}" for place, times in own.most_common()]
    return lines


def measure(setup: rounds.Setup) -> list[str]:
    with TemporaryDirectory(prefix="traps-") as name:
        folder = Path(name)
        with ExitStack() as stack:
            copies = Logged(setup, [PLAIN, AGENT], folder, stack)
            copies.warm_up()
            while copies.age() < LATE_UNTIL + 2:
                copies.play(rounds.STEADY_RATE, 1)
        lines = []
        for arm in copies.arms:
            logs = [file.read_text(errors="replace") for file in folder.glob(f"{arm}-*.xml")]
            lines += describe(arm, "".join(logs))
    return lines
