#!/usr/bin/env python3
"""Docks take a payment. Then the agent's own process is killed while the JVM is idle, and is started again.

Each dock then takes its release, which its payment happened before. CONTROL=1 kills nothing.
"""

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
rule not-paid-first {
  when any receives Release(k: k)
  must not be preceded by any receives Pay(k: k) within 1m
}
rule no-race {
  when any receives Release(k: k)
  must not be concurrent with any receives Pay(k: k) within 1m
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with FleetRun(RULES) as run:
    shop = run.start("shop", 0, options=["-Dbare=true"])
    shop.wait_for("up")
    time.sleep(4)
    shop.tell("\n".join(f"{key} Pay@own:dock-{key}" for key in KEYS))
    shop.wait_for("got Pay", len(KEYS))
    time.sleep(3)
    if not CONTROL:
        send_signal(shop.agent_pid(), signal.SIGKILL)
    time.sleep(15)
    shop.tell("\n".join(f"{key} Release@own:dock-{key}" for key in KEYS))
    shop.wait_for("got Release", len(KEYS))
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "not-paid-first", "Release", KEYS)

for report in reports[:1]:
    print(report["summary"], "Assumes:", report.get("assumptions"))
false = reported(reports, "paid-first") | reported(reports, "no-race")
print(f"Of {len(KEYS)} paid releases: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if silent or false else 0)
