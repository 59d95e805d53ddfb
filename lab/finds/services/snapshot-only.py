#!/usr/bin/env python3
"""A classic persistent actor keeps payments in snapshots, and stops. The next release, whose actor system has another name, recovers them.

CONTROL=1 has each actor persist one event first.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 5m
}
rule not-paid-first {
  when any receives Release(k: k)
  must not be preceded by any receives Pay(k: k) within 5m
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with FleetRun(RULES) as run:
    blue = stores.start(run, "blue", 0, system="shop-blue")
    time.sleep(4)
    blue.tell("\n".join(f"cache {key}" for key in KEYS))
    if CONTROL:
        blue.tell("\n".join(f"{key} Book@own:cache-{key}" for key in KEYS))
        blue.wait_for("got Book", len(KEYS))
    blue.tell("\n".join(f"{key} Pay@own:cache-{key}" for key in KEYS))
    blue.wait_for("got Pay", len(KEYS))
    time.sleep(2)
    send_signal(blue.process.pid, signal.SIGTERM)
    blue.process.wait()
    green = stores.start(run, "green", 1, seeds=[1], system="shop-green")
    time.sleep(4)
    green.tell("\n".join(f"cache {key}" for key in KEYS))
    green.tell("\n".join(f"{key} Hop@own:cache-{key} Release@own:dock-{key}" for key in KEYS))
    green.wait_for("got Release", len(KEYS))
    if set(green.lines("cache Hop")) != {"1"}:
        give_up("an actor has not recovered its payment")
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "not-paid-first", "Release", KEYS)

false = reported(reports, "paid-first")
print(f"Of {len(KEYS)} paid orders: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if false or silent else 0)
