#!/usr/bin/env python3
"""kin-1: a dead letter of a typed group router does not follow its last worker's end.

The promise (docs/semantics.md): finding an actor gone by a dead letter comes after that actor's
end, and an order that the framework hands on unrecorded is unknown, never absent.

The situation: a relay's only worker sends Closed and stops. The relay hears of it, and so gives the
next job to dead letters. A listener then sends Replace, which must be preceded by Closed.

CONTROL=1 sends the jobs straight to the worker.
"""

import sys
from pathlib import Path

from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.programs import ProgramRun

RULES = """
rule closed-first {
  when any sends Replace(k: k)
  must be preceded by any sends Closed(k: k) within 2s
}
"""
RELAYS = ["direct"] if CONTROL else ["direct", "group"]

with ProgramRun(RULES, str(Path(__file__).resolve().with_name("Routees.java"))) as run:
    app = run.start("yard", "Routees", *RELAYS)
    app.wait_for("done")
    reports, gaps = run.settle(3)
    flows = len(app.lines("replaced"))

if flows != 4 * len(RELAYS):
    give_up(f"{flows} jobs were lost")
false = sorted(reported(reports, "closed-first"))
assuming = sum(bool(report.get("assumptions")) for report in reports)
print(f"{len(false)} of {flows} correct flows were reported: {false}")
print(f"{assuming} reports name an assumption; {len(gaps)} gaps")
sys.exit(1 if false else 0)
