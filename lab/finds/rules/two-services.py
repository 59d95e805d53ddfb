#!/usr/bin/env python3
"""Two services, each a cluster of its own, both have an entity type Order. No message passes between them.

CONTROL=1 calls the second service's type Purchase.
"""

import sys
import time

sys.dont_write_bytecode = True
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
"""
KEYS = [f"order-{number}" for number in range(20)]
TYPE = "Purchase" if CONTROL else "Order"

with FleetRun(RULES) as run:
    billing = run.start("billing", 0, seeds=[0], system="billing", journal="billing")
    shipping = run.start(
        "shipping", 1, seeds=[1], system="shipping", journal="shipping", options=[f"-Dorder={TYPE}"]
    )
    billing.wait_for("up")
    shipping.wait_for("up")
    time.sleep(5)
    billing.tell("\n".join(f"{key} Pay@Order:{key} stop" for key in KEYS))
    billing.wait_for("got", len(KEYS))
    time.sleep(3)
    shipping.tell("\n".join(f"{key} Hop@{TYPE}:{key} Release@own:dock-{key}" for key in KEYS))
    shipping.wait_for("got Release", len(KEYS))
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "paid-first", "Release", KEYS)

links = 0
for report in reports:
    nodes = {event["id"]: event["node"] for event in report["events"]}
    links += sum(nodes[link["from"]] != nodes[link["to"]] for link in report["links"])
false = reported(reports, "not-paid-first")
print(
    f"Of {len(KEYS)} releases that no payment led to: {len(silent)} silent misses, {len(false)} false reports, "
    f"{links} links between the services"
)
sys.exit(1 if silent or false or links else 0)
