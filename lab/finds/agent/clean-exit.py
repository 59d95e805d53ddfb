#!/usr/bin/env python3
"""Three tills get SIGTERM while their actors are at work. CONTROL=1 leaves Pekko's own shutdown hook on."""

import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, PORT
from harness.setups.programs import ProgramRun

RULES = """
rule paid-first {
  when Dock sends Release(k: k)
  must be preceded by Till sends Paid(k: k) within 5s
}
"""
OPTIONS = [] if CONTROL else ["-Dpekko.jvm-shutdown-hooks=off"]

with ProgramRun(RULES, "Exit.java") as run:
    dock = run.start("dock", "Exit", "dock", PORT + 30)
    dock.wait_for("ready")
    for number in range(3):
        till = run.start(
            f"till{number}",
            "Exit",
            f"till{number}",
            PORT + 31 + number,
            PORT + 30,
            options=OPTIONS,
        )
        till.wait_for("ready")
        time.sleep(6)
        till.process.terminate()
        till.process.wait()
    reports, gaps = run.settle()
    print(
        "Nodes:",
        ", ".join(f"{node['name']} {node['state']}" for node in run.read("status")[0]["nodes"]),
    )
    released = dock.lines("released")

false = reported(reports, "paid-first")
print(f"Of {len(released)} releases, each caused by its payment: {len(false)} false reports")
sys.exit(1 if false else 0)
