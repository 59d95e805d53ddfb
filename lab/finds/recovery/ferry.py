"""One monitor, and Ferry.java."""

import time
from pathlib import Path

from harness.api import Json
from harness.java import javac
from harness.script import give_up, instant, wait_for
from harness.setups.upkeep import App, Rig

NOT_CANCELLED = """rule not-cancelled {
  when Dock sends Release(id: s)
  must not be preceded by Dock sends Cancel(id: s) within 1h
}
"""


class FerryRig(Rig):
    def begin(self, rules: str) -> None:
        self.members = [0]
        source = Path(__file__).with_name("Ferry.java")
        self.class_path = javac(self.libraries, self.work / "classes", source)
        self.start()
        self.require_ready()
        if self.apply(rules).returncode:
            give_up("the rules were refused")
        self.start_ferry()

    def start_ferry(self) -> None:
        self.ferry = App("ferry", [*self.java("ferry", ""), "Ferry"], self.work / "ferry.out")
        self.programs.append(self.ferry)
        self.ferry.wait_for("READY")
        if not wait_for(lambda: self.status()["nodes"], 60):
            give_up("the application did not join")
        self.settle(2)

    def do(self, what: str, keys: range) -> None:
        before = len(self.ferry.lines("DID"))
        for key in keys:
            self.ferry.tell(f"{what} {key}")
        self.ferry.wait_for("DID", before + len(keys))

    def settle(self, seconds: float) -> None:
        end = time.time() + seconds
        if not wait_for(lambda: instant(self.status()["checkedThrough"]) > end, seconds + 40):
            give_up("checkedThrough stands still")

    def cancel_unseen_and_release(self, keys: range) -> None:
        """The cancels happen while the node is switched off. The application then exits."""
        self.run("off", "node", "ferry")
        self.settle(2)
        self.do("cancel", keys)
        self.settle(1)
        self.run("on", "node", "ferry")
        self.settle(4)
        self.do("release", keys)
        self.settle(4)
        self.ferry.exit()
        self.settle(8)

    def story(self, key: int) -> Json:
        def ask() -> Json | None:
            answer = self.get(0, f"trace?key={key}&since=6h")
            return None if not answer or answer.get("progress") else answer

        return wait_for(ask, 40) or give_up("no story came")
