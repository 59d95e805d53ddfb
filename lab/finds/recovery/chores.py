"""A JVM that is cut off while its monitors are set back, and a rule whose groups are muted."""

import os
import sys
import time
from pathlib import Path
from typing import NoReturn

from harness.api import Json
from harness.java import javac
from harness.network import blackhole, own_loopback, own_namespaces
from harness.reports import covers_node, covers_time
from harness.script import FINDS, give_up, say, wait_for
from harness.setups.upkeep import App
from steps import StepsRig

KEYS = range(10, 20)


class CutRig(StepsRig):
    """One monitor, or as many as MONITORS says."""

    def __init__(self) -> None:
        own_namespaces()
        own_loopback()
        super().__init__(int(os.environ.get("MONITORS", "1")))

    def cut_agents_off(self, cut: bool) -> None:
        for monitor in self.members:
            blackhole(cut, "ipproto", "tcp", "dport", self.port(monitor))

    def joined(self, name: str, key: int) -> App:
        app = self.steps(name)
        time.sleep(5)
        self.require_report(app, key)
        return app

    def break_rule(self, app: App) -> None:
        """It first lets the gap of the monitors' outage end."""
        time.sleep(20)
        self.broken_at = time.time()
        for key in KEYS:
            app.tell(f"release {key}")
        say("broke the rule")
        time.sleep(5)

    def restart_and_judge(self) -> NoReturn:
        successor = self.steps("shop")
        self.require_checked(time.time() + 30)
        self.nodes()
        self.show_gaps()
        say("the successor's warnings:", successor.warnings())
        gaps = self.listed("gaps")
        flagged = any(covers_time(it, self.broken_at, 1) and covers_node(it, "shop") for it in gaps)
        missed = set() if flagged else set(KEYS) - self.reported()
        print(f"{len(missed)} of {len(KEYS)} violations have neither a report nor a gap")
        sys.exit(1 if missed else 0)


class MuteRig(StepsRig):
    def start_harbour(self) -> None:
        javac(self.libraries, self.work / "classes", FINDS / "clients/Harbour.java")
        command = [*self.java("harbour", ""), "Harbour"]
        self.harbour = App("harbour", command, self.work / "harbour.out")
        self.programs.append(self.harbour)
        self.harbour.wait_for("ready")

    def upgrade(self, present: tuple[str, Path]) -> None:
        """Follows the changelog: the monitors get the present release, and so does the application."""
        self.harbour.exit()
        self.stop()
        self.program, self.home = present
        self.start()
        self.require_ready()
        self.start_harbour()

    def report_of(self, order: str, steps: str) -> Json:
        self.require_checked(time.time() + 5)
        self.harbour.tell(f"job {order} {steps}")
        found = wait_for(
            lambda: [it for it in self.listed("reports") if it["bindings"]["o"] == order], 60
        )
        if not found:
            give_up("a violation was not reported")
        return found[0]

    def mark(self, verb: str, group: str) -> None:
        if self.run("groups", verb, group).returncode:
            give_up("the mark was refused")
