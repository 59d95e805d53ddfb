#!/usr/bin/env python3
"""One JVM, no fault. An event-sourced Account and a Summary with durable state use an order's id as persistence id.

They have different stores and never exchange a message. CONTROL=1 gives the Summary's id a prefix.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness import stores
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
    shop = stores.start(run, "shop", 0, options=["-Dprefix=summary-"] if CONTROL else [])
    time.sleep(5)
    shop.tell("\n".join(f"{key} Book@Summary:{key} stop" for key in KEYS))
    shop.wait_for("got Book", len(KEYS))
    time.sleep(2)
    shop.tell("\n".join(f"{key} Pay@Account:{key}" for key in KEYS))
    shop.wait_for("got Pay", len(KEYS))
    time.sleep(2)
    shop.tell("\n".join(f"{key} Hop@Summary:{key} Release@own:dock-{key}" for key in KEYS))
    shop.wait_for("got Release", len(KEYS))
    if set(shop.lines("summary Hop")) != {"1"}:
        give_up("a summary has not recovered its own state")
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "paid-first", "Release", KEYS)

false = reported(reports, "not-paid-first")
print(
    f"Of {len(KEYS)} releases that no payment led to: {len(silent)} silent misses, {len(false)} false reports"
)
sys.exit(1 if silent or false else 0)
