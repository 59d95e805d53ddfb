"""Pair.java, whose flows are all correct, and two rules that reach from one of its JVMs to the other."""

import pathlib

from .api import Json
from .script import PORT, say, wait_for
from .setups.upkeep import App, Rig

RULES = """rule paid {
  when Dock sends Release(id: s)
  must be preceded by Payment sends Ack(id: s) within 20s
}
rule confirmed {
  when Dock sends Release(id: s)
  must be followed by Payment sends Confirm(id: s) within 3s
}
"""
DOCK = PORT + 90


class Jvm(App):
    def __init__(self, rig: Rig, name: str, *words: object) -> None:
        if not (rig.work / "classes/Pair.class").exists():
            rig.compile("Pair.java")
        java = rig.java(name, f",spool={rig.work}/spool-{name}")
        super().__init__(name, [*java, "Pair", *words], rig.work / f"{name}-{words[1]}.out")
        rig.programs.append(self)
        wait_for(lambda: "UP\n" in self.log.read_text(), 60)
        say(name, "runs")

    def confirmed(self) -> set[int]:
        lines = self.log.read_text().splitlines()
        return {int(line.split()[1]) for line in lines if line.startswith("CONFIRMED ")}

    def agents_process(self) -> int | None:
        """The other process of this JVM's session."""
        for stat in pathlib.Path("/proc").glob("[0-9]*/stat"):
            try:
                session = int(stat.read_text().rpartition(")")[2].split()[3])
            except OSError:
                continue
            if session == self.process.pid and int(stat.parent.name) != session:
                return int(stat.parent.name)
        return None


def false_reports(rig: Rig, dock: Jvm) -> list[Json]:
    """Every release had its ack. It was confirmed in time if the dock saw that."""
    confirmed = dock.confirmed()
    return [
        report
        for report in rig.listed("reports")
        if report["rule"] == "paid" or report["bindings"]["s"] in confirmed
    ]
