#!/usr/bin/env python3
"""A new release recovers persistent entities from the shared journal while the old release, now idle, is still running.

CONTROL=1 ends the old release first.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 1m
}
rule not-paid-first {
  when any receives Release(k: k)
  must not be preceded by any receives Pay(k: k) within 1m
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with FleetRun(RULES) as run:
    old = run.start("old", 0, seeds=[0])
    new = run.start("new", 1, seeds=[1])
    old.wait_for("up")
    new.wait_for("up")
    old.tell("\n".join(f"{key} Hop@Account:{key}" for key in KEYS))
    time.sleep(5)
    old.tell(
        "\n".join(
            f"{key} Pay@own:bank Hop@own:gateway wait:1000 Hop@own:gateway Hop@Account:{key}"
            for key in KEYS
        )
    )
    old.wait_for("held", 2 * len(KEYS))
    time.sleep(2)
    if CONTROL:
        send_signal(old.process.pid, signal.SIGTERM)
        old.process.wait()
    time.sleep(8)
    for key in KEYS:
        new.tell(f"{key} Release@Account:{key}")
        time.sleep(0.05)
    new.wait_for("got Release", len(KEYS))
    if any(line.split()[1] != "2" for line in new.lines("held")):
        give_up("an actor has not recovered both of its events")
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "not-paid-first", "Release", KEYS)

false = reported(reports, "paid-first")
print(f"Of {len(KEYS)} paid orders: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if false or silent else 0)
