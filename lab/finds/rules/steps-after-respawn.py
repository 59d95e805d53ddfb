#!/usr/bin/env python3
"""A classic persistent actor takes four steps, is spawned again, and confirms in its fifth. CONTROL=1 makes it a typed one."""

import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.programs import ProgramRun, under_gap

RULES = """
actor Truck = name "truck-*"

rule confirms-soon {
  when Dock sends Release(k: k)
  must be followed by Truck(k) sends Confirm(k: k) within 2 steps or 5s
}
"""
TRUCKS = [f"truck-{number}" for number in range(20)]

with ProgramRun(RULES, "Respawn.java", "FileJournal.java") as run:
    (run.work / "journal").mkdir()
    yard = run.start(
        "yard",
        "Respawn",
        "typed" if CONTROL else "classic",
        options=[f"-Djournal={run.work / 'journal'}"],
    )
    yard.wait_for("ready")
    for truck in TRUCKS:
        yard.tell(f"release {truck}")
        time.sleep(0.2)
    yard.wait_for("confirmed", len(TRUCKS))
    reports, gaps = run.settle()
    late = {
        key: int(at) / 1000
        for key, step, at in map(str.split, yard.lines("confirmed"))
        if int(step) == 5
    }

missed = [
    key
    for key in late
    if key not in reported(reports, "confirms-soon")
    and not under_gap(gaps, "confirms-soon", key, late[key], slack=1)
]
print(
    f"Of {len(late)} trucks that confirmed in step 5, where 2 are allowed: {len(missed)} silent misses"
)
sys.exit(1 if missed else 0)
