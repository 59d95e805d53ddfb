#!/usr/bin/env python3
"""A member's JVM freezes, its cluster removes it, and its persistent entities recover on the other member.

CONTROL=1 has the member leave on SIGTERM instead.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, PORT, give_up
from harness.setups.programs import ProgramRun, under_gap

RULES = """
rule charged-first {
  when Payment(k) sends Release(k: k)
  must be preceded by Bank sends Charge(k: k) within 1m
}
rule not-charged-first {
  when Payment(k) sends Release(k: k)
  must not be preceded by Bank sends Charge(k: k) within 1m
}
"""
KEYS = [f"order-{number}" for number in range(30)]

with ProgramRun(RULES, "Shop.java", "FileJournal.java") as run:
    (run.work / "journal").mkdir()
    options = [f"-Djournal={run.work / 'journal'}"]
    first = run.start("first", "Shop", PORT + 30, PORT + 30, options=options)
    first.wait_for("up")
    second = run.start("second", "Shop", PORT + 31, PORT + 30, options=options)
    first.wait_for("up", 2)
    second.wait_for("up", 2)
    time.sleep(4)
    # The entities start now, and stay in memory. An order that is not paid is not released.
    first.tell("\n".join(f"ship {key}" for key in KEYS))
    time.sleep(4)
    for key in KEYS:
        first.tell(f"charge {key}")
        time.sleep(0.05)
    time.sleep(3)
    moved = second.lines("paid")
    if len(moved) + len(first.lines("paid")) != len(KEYS) or not moved:
        give_up("the payments did not reach both members")
    send_signal(second.process.pid, signal.SIGTERM if CONTROL else signal.SIGSTOP)
    first.wait_for("removed")
    time.sleep(8)
    for key in KEYS:
        first.tell(f"ship {key}")
        time.sleep(0.05)
    first.wait_for("released", len(KEYS))
    reports, gaps = run.settle()
    released = {key: int(at) / 1000 for key, at in map(str.split, first.lines("released"))}

false = reported(reports, "charged-first")
missed = [
    key
    for key in KEYS
    if key not in reported(reports, "not-charged-first")
    and not under_gap(gaps, "not-charged-first", key, released[key], slack=0.5)
]
print(
    f"Of {len(KEYS)} paid orders, {len(moved)} moved: {len(false)} false reports, {len(missed)} silent misses"
)
sys.exit(1 if false or missed else 0)
