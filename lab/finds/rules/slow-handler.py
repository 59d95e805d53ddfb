#!/usr/bin/env python3
"""Persistent actors receive a message at once, and then stay in their handlers, as in a slow call.

No process ends or fails before the verdicts are read. CONTROL=1 uses actors that are not persistent.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.fleet import FleetRun, missed

RULES = """
rule delivered {
  when any receives Book(k: k)
  must cause any receives Pay(k: k) within 5s
}
rule no-pay {
  never any receives Pay(k: k)
}
"""
KEYS = [f"order-{number}" for number in range(3)]
KIND = "own" if CONTROL else "stored"

with FleetRun(RULES) as run:
    node = run.start("shop", 0, options=["-Dbare=true"])
    node.wait_for("up")
    node.tell("\n".join(f"{key} Hop@{KIND}:{key}" for key in KEYS))
    node.wait_for("got Hop", len(KEYS))
    time.sleep(5)
    node.tell("\n".join(f"{key} Book@own:dock Pay@{KIND}:{key} block" for key in KEYS))
    node.wait_for("got Pay", len(KEYS))
    reports, gaps = run.settle(15)
    silent = missed(run, reports, gaps, "no-pay", "Pay", KEYS)

false = reported(reports, "delivered")
print(f"Of {len(KEYS)} prompt receives: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if silent or false else 0)
