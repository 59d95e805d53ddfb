#!/usr/bin/env python3
"""Twenty classic persistent actors are spawned, once each. CONTROL=1 spawns actors that are not persistent."""

import sys

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.programs import ProgramRun

RULES = """
actor Truck = name "truck-*"

rule one-writer {
  when Truck(k) starts
  must not be preceded by Truck(k) starts unless Truck(k) stops between within 1m
}
"""
TRUCKS = [f"truck-{number}" for number in range(20)]

with ProgramRun(RULES, "Respawn.java", "FileJournal.java") as run:
    (run.work / "journal").mkdir()
    yard = run.start(
        "yard",
        "Respawn",
        "plain" if CONTROL else "classic",
        options=[f"-Djournal={run.work / 'journal'}"],
    )
    yard.wait_for("ready")
    yard.tell("\n".join(f"spawn {truck}" for truck in TRUCKS))
    reports, gaps = run.settle()
    if reports:
        print(run.causeline("reports", reports[0]["id"]))

false = reported(reports, "one-writer")
print(f"Of {len(TRUCKS)} actors that started once: {len(false)} false reports")
sys.exit(1 if false else 0)
