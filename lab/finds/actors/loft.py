"""One monitor and Loft.java, whose releases all come after their acks."""

import sys
import time
from pathlib import Path
from typing import NoReturn

sys.path += ["lab/finds/recovery"]
from harness.java import javac
from harness.script import say
from harness.setups.upkeep import App
from steps import StepsRig

PRECEDED = "must be preceded by any sends Ack(k: k) within 50s"


class LoftRig(StepsRig):
    def __init__(self, clause: str, *ways: str) -> None:
        super().__init__(1)
        self.clause, self.ways = clause, ways

    def set_up(self) -> None:
        super().set_up()
        javac(self.libraries, self.work / "classes", Path(__file__).with_name("Loft.java"))
        self.begin(f"rule acked {{ when any sends Release(k: k) {self.clause} }}")
        self.loft = App("loft", [*self.java("loft", ""), "Loft"], self.work / "loft.out")
        self.programs.append(self.loft)
        self.loft.wait_for("UP")
        self.require_checked(time.time() + 5)

    def each(self, verb: str) -> None:
        done = len(self.loft.lines("DONE"))
        for way in self.ways:
            self.loft.tell(f"{verb} {way}")
        self.loft.wait_for("DONE", done + len(self.ways))
        time.sleep(1)

    def conclude(self) -> NoReturn:
        self.loft.wait_for("RELEASED", len(self.ways), 10)
        self.require_checked(time.time() + 8)
        self.show_gaps()
        say(self.status()["rules"][0]["counts"])
        false = sorted(it["bindings"]["k"] for it in self.listed("reports"))
        print(f"{len(false)} of {len(self.ways)} correct flows are reported: {false}")
        sys.exit(1 if false else 0)
