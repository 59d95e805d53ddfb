#!/usr/bin/env python3
"""Persistent actors are in a blocking call when their JVM gets SIGTERM. CONTROL=1 uses actors that are not persistent."""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.fleet import FleetRun, missed

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 1m
}
rule delivered {
  when any sends Release(k: k)
  must cause any receives Release(k: k) within 20s
}
"""
KEYS = [f"order-{number}" for number in range(3)]

with FleetRun(RULES) as run:
    shop = run.start("shop", 0, options=["-Dbare=true"])
    shop.wait_for("up")
    time.sleep(3)
    shop.tell(
        "\n".join(f"{key} Release@{'own' if CONTROL else 'stored'}:{key} block" for key in KEYS)
    )
    shop.wait_for("got Release", len(KEYS))
    send_signal(shop.process.pid, signal.SIGTERM)
    shop.process.wait()
    reports, gaps = run.settle(22)
    print("The nodes:", [(node["name"], node["state"]) for node in run.read("status")[0]["nodes"]])
    silent = missed(run, reports, gaps, "paid-first", "Release", KEYS)

false = reported(reports, "delivered")
print(
    f"Of {len(KEYS)} unpaid releases that were received: {len(silent)} silent misses, {len(false)} false reports"
)
sys.exit(1 if silent or false else 0)
