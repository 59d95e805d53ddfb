#!/usr/bin/env python3
"""runaway: an input that stops its monitor is handed to the next, until the majority is gone.

Usage: runaway-one-input-stops-three.py slice|key|story|reading fills|doubles|leaps|spins|throws

Promise (docs/monitors.md): work that has stopped two monitors is given up, also after a restart.

No real input is known to miss the budgets, so Plant.java adds the fault to the monitors' JVMs. It
may strike twice. Each violation of a trivial rule must have a report, or a gap that was not checked
in full. Then all five are restarted. It must not strike again, and checking must go on.

CONTROL=1 never arms the fault.
"""

import os
import sys
import time
from unittest.mock import patch

from pressed import CONTROL, HERE, Run, instant
from harness.builds import build
from harness.java import javac
from harness.processes import execute

WORK, HARM = sys.argv[1:]
IS_STORY = WORK in ("story", "reading")


class Planted(Run):
    def start_monitors(self, *arguments):
        classes, jar = self.work / "plant", self.work / "plant.jar"
        javac(f"{build()}/lib/*", classes, "-proc:none", HERE / "Plant.java")
        manifest = self.file("manifest", "Premain-Class: Plant\n")
        execute("jar", "cfm", jar, manifest, "-C", classes, ".")
        self.plant = f"-javaagent:{jar}={WORK},{HARM},{self.work}"
        super().start_monitors(*arguments)

    def cli(self, command, *arguments, **options):
        with patch.dict(os.environ, {"JDK_JAVA_OPTIONS": self.plant} if command == "up" else {}):
            return super().cli(command, *arguments, **options)

    def provoke(self, seconds):
        if IS_STORY:
            self.story("--key", "o3")
        self.watch(seconds)
        return sum(log.count("struck by the planted fault") for log in self.logs())

    def missed(self):
        """The violations that are over 15 s old, and have neither a report nor a standing gap."""
        due = time.time() - 15
        standing = [
            (instant(gap["from"]) - 0.1, instant(gap["to"]) + 0.1 if gap.get("to") else due)
            for gap in self.gaps()
            if not gap.get("beforeJoining")
            and list(gap.get("checkedLate", {}).values()).count(0)
            < len(gap.get("keyRanges") or range(60))
        ]
        reported = {it["bindings"]["k"] for it in self.reports("no-overdraft") or ()}
        sent = {key: int(at) / 1000 for key, at in map(str.split, self.app.lines("overdraft"))}
        unreported = {key: at for key, at in sent.items() if at < due and key not in reported}
        print("with no report:", *unreported)
        return [key for key, at in unreported.items() if not any(a <= at <= b for a, b in standing)]


with Planted("", "256m") as run:
    if not CONTROL:
        run.file("armed", "")
    first = run.provoke(70 if HARM == "spins" else 30)
    missed = run.missed()
    run.cli("down", check=False)
    run.start_again()
    struck = run.provoke(20)
    sent, lacking, _ = run.trivial(last=25)

print(
    f"It struck {first} times, and {struck - first} more after a restart. {len(missed)} were missed.",
    f"Of the trivial rule's last {sent} violations, {lacking} have no report",
)
if not CONTROL and not struck:
    sys.exit(2)
sys.exit(1 if struck > 2 or lacking or missed else 0)
