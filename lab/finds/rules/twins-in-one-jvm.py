#!/usr/bin/env python3
"""Both halves of a split brain run in one JVM, and each grants the same seats. CONTROL=1 gives each half its own JVM."""

import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, PORT
from harness.setups.programs import ProgramRun, under_gap

RULES = """
rule one-holder {
  when Seat sends Grant(k: k, booking: b)
  must not be concurrent with Seat sends Grant(k: k, booking: c) where c != b within 1m
}
rule never-after-another {
  when Seat sends Grant(k: k, booking: b)
  must not be preceded by Seat sends Grant(k: k, booking: c) where c != b within 1m
}
"""
KEYS = [f"seat-{number}" for number in range(20)]

with ProgramRun(RULES, "Seats.java") as run:
    ports = [PORT + 30, PORT + 31]
    if CONTROL:
        halves = [run.start(f"half{port}", "Seats", port) for port in ports]
    else:
        halves = [run.start("both", "Seats", *ports)] * 2
    for half in halves:
        half.wait_for("ready")
    time.sleep(5)
    for half, port in zip(halves, ports):
        done = len(half.lines("granted"))
        half.tell("\n".join(f"book {port} {key} booking-{port}" for key in KEYS))
        half.wait_for("granted", done + len(KEYS))
        time.sleep(1)
    reports, gaps = run.settle()
    granted = {key: int(at) / 1000 for key, at in map(str.split, halves[1].lines("granted"))}

false = reported(reports, "never-after-another")
missed = [
    key
    for key in KEYS
    if key not in reported(reports, "one-holder")
    and not under_gap(gaps, "one-holder", key, granted[key], slack=5)
]
print(
    f"Of {len(KEYS)} seats granted twice: {len(false)} reports with a false link, {len(missed)} silent misses"
)
sys.exit(1 if false or missed else 0)
