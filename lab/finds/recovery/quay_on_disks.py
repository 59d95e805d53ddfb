"""Monitors with small archives, and Quay.java, whose old acks only the archives can decide."""

import time
from pathlib import Path

from harness.java import javac
from harness.script import give_up, instant, say, wait_for
from harness.setups.upkeep import App, Rig

RULES = """show id, text, more
rule paid {
  when Dock sends Release(id: s)
  must be preceded by Payment sends Ack(id: s) within 1h
}
"""
MEGABYTE = 1 << 20
SEARCHED_IN_MEMORY = 130  # Seconds. Only the archives decide an ack that is older.


class QuayRig(Rig):
    def __init__(self, size: int, archive: str) -> None:
        super().__init__()
        self.members = list(range(size))
        self.options = ["--archive-size", archive]

    def begin(self) -> None:
        source = Path(__file__).with_name("Quay.java")
        self.class_path = javac(self.libraries, self.work / "classes", source)
        self.start()
        self.require_ready()
        if self.apply(RULES).returncode:
            give_up("the rules were refused")
        self.quay = App("quay", [*self.java("quay", ""), "Quay", 1], self.work / "quay.out")
        self.programs.append(self.quay)
        self.quay.wait_for("ACK")
        self.require_steady()

    def require_steady(self) -> None:
        time.sleep(4)
        if not self.await_ready(self.members, 120, "steady"):
            give_up("the cluster did not become steady")

    def figure(self, name: str) -> list[float]:
        monitors = self.status()["monitors"]
        return [(it.get("figures") or it).get(name, 0) for it in monitors]

    def show_archives(self) -> None:
        sizes = [round(it / MEGABYTE, 1) for it in self.figure("archiveBytes")]
        say("the archives have", sizes, "MB, and reach back", self.figure("archiveSeconds"), "s")

    def fill(self, megabytes: float = 0, seconds: float = 0) -> tuple[float, float]:
        """Sends notes until an archive has that size, or for that long. Returns from when to when."""
        began = time.time()
        self.quay.tell(f"notes {12 * len(self.members)}")
        time.sleep(seconds)
        if not wait_for(lambda: max(self.figure("archiveBytes")) >= megabytes * MEGABYTE, 150):
            give_up("the archives did not fill")
        self.quay.tell("notes 0")
        ended = time.time()
        time.sleep(3)
        self.show_archives()
        return began, ended

    def acks(self, first: float, last: float) -> list[int]:
        rows = [line.split() for line in self.quay.lines("ACK")]
        return [int(key) for key, at in rows if first <= int(at) / 1000 <= last]

    def release(self, keys: list[int]) -> int:
        """Breaks the rule for these keys, and returns how many of them were reported."""
        if any(gap["cause"] != "behind" for gap in self.listed("gaps")):
            self.show_gaps()
            give_up("there was a gap before any release")
        for key in keys:
            self.quay.tell(f"release {key}")
            time.sleep(0.15)
        end = time.time() + 10
        if not wait_for(lambda: instant(self.status()["checkedThrough"]) > end, 40):
            give_up("checkedThrough did not reach the end of the run")
        for cause, reason in {(gap["cause"], gap["reason"]) for gap in self.listed("gaps")}:
            say("gap:", cause, "-", reason)
        return len({it["bindings"]["s"] for it in self.listed("reports")} & set(keys))
