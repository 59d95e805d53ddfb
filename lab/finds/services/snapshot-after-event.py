#!/usr/bin/env python3
"""A classic persistent actor persists a booking, and then keeps a payment only in a snapshot. It lives on.

The next release, whose actor system has another name, recovers the snapshot. Half of the payments
come only after that. CONTROL=1 has the actor persist one more event after its snapshot.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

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
PAID, UNPAID = KEYS[:10], KEYS[10:]

with FleetRun(RULES) as run:
    blue = stores.start(run, "blue", 0, system="shop-blue")
    green = stores.start(run, "green", 1, seeds=[1], system="shop-green")
    time.sleep(4)
    blue.tell("\n".join(f"cache {key}\n{key} Book@own:cache-{key}" for key in KEYS))
    blue.wait_for("got Book", len(KEYS))
    time.sleep(2)
    blue.tell("\n".join(f"{key if key in PAID else 'other'} Pay@own:cache-{key}" for key in KEYS))
    blue.wait_for("got Pay", len(KEYS))
    if CONTROL:
        blue.tell("\n".join(f"{key} Book@own:cache-{key}" for key in KEYS))
    time.sleep(2)
    green.tell("\n".join(f"cache {key}" for key in KEYS))
    time.sleep(2)
    blue.tell("\n".join(f"{key} Pay@own:cache-{key}" for key in UNPAID))
    time.sleep(2)
    green.tell("\n".join(f"{key} Hop@own:cache-{key} Release@own:dock-{key}" for key in KEYS))
    green.wait_for("got Release", len(KEYS))
    if set(green.lines("cache Hop")) != {"1"}:
        give_up("an actor has not recovered its snapshot")
    reports, gaps = run.settle()

wrong = (reported(reports, "paid-first") ^ set(UNPAID)) | (
    reported(reports, "not-paid-first") ^ set(PAID)
)
print(f"Of {len(KEYS)} orders, {len(wrong)} have a false report or lack a true one")
sys.exit(1 if wrong else 0)
