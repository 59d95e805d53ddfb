#!/usr/bin/env python3
"""After `nodes gone` for a JVM that is only cut off, the correct flows through it are reported.

Promises: a reported chain truly violates its rule, and a report lists all that it takes on trust
(docs/reports.md).

The agent of `till` is paused, and an operator ends that silent node. Each order then goes from `dock`
to `till`, is paid there, and comes back to be released, with a stamp that shows that `till` runs.
The agent then returns. No order may be reported. CONTROL=1 leaves `nodes gone` out.
"""

import sys

sys.dont_write_bytecode = True
from five_monitors import Run, freeze_agent, wake_agent

from harness.script import CONTROL, give_up, wait_for

RULES = """
rule paid {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 3s
}
"""
ORDERS = 20

with Run(RULES) as run:

    def is_listed(state):
        return ("till", state) in [(it["name"], it["state"]) for it in run.ask("status")["nodes"]]

    dock, till = run.member("dock", 0), run.member("till", 1)
    dock.wait_for("up", 2)
    run.settle()
    freeze_agent(till)
    wait_for(lambda: is_listed("silent"), 60) or give_up("the node did not fall silent")
    if not CONTROL:
        run.ask("nodes/gone", {"name": "till"})
    run.settle(5)
    route = f"Book@own:dock Pay@{run.desk(1)} Release@{run.desk(0)}"
    dock.tell("\n".join(f"order-{number} {route}" for number in range(ORDERS)))
    dock.wait_for("got Release", ORDERS)
    till.wait_for("got Pay", ORDERS)
    run.settle()
    wake_agent(till)
    wait_for(lambda: is_listed("live"), 60) or give_up("the node did not return")
    run.settle(5)
    reports, counts = run.reports(), run.counts("paid")

if counts["triggers"] != ORDERS:
    give_up(f"the counts are {counts}")
unassuming = sum(not report.get("assumptions") for report in reports)
print(f"{len(reports)} of {ORDERS} correct orders are reported, {unassuming} with no assumption")
sys.exit(1 if reports else 0)
