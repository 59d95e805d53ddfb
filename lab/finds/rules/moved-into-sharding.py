#!/usr/bin/env python3
"""A release runs persistent actors as plain ones, and the next runs them as sharded entities. CONTROL=1 keeps them plain."""

import sys

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, PORT
from harness.setups.programs import ProgramRun

RULES = """
rule paid-first {
  when Account(k) sends Release(k: k)
  must be preceded by Account(k) receives Pay(k: k) within 5m
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with ProgramRun(RULES, "Migration.java", "FileJournal.java") as run:
    (run.work / "journal").mkdir()
    options = [f"-Djournal={run.work / 'journal'}"]
    for form, command, answer in (
        ("plain", "pay", "paid"),
        ("plain" if CONTROL else "sharded", "ship", "released"),
    ):
        release = run.start(f"{command}-release", "Migration", PORT + 30, form, options=options)
        release.wait_for("ready")
        release.tell("\n".join(f"{command} {key}" for key in KEYS))
        release.wait_for(answer, len(KEYS))
        release.process.terminate()
        release.process.wait()
    reports, gaps = run.settle()

false = reported(reports, "paid-first")
print(f"Of {len(KEYS)} orders whose payment was recovered: {len(false)} false reports")
sys.exit(1 if false else 0)
