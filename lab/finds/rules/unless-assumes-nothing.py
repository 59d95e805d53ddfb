#!/usr/bin/env python3
"""record-7. A payment is closed, and only then does a client, which has seen that, ask for the
release. Both rules' reports rest on there being no such outside order, and only one says so.

With CONTROL=1 nothing is closed, so no outside order could matter.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULES = """
rule closed-first {
  when any receives Release(k: k)
  must be preceded by any receives Close(k: k) within 1m
}
rule none-left-open {
  when any receives Release(k: k)
  must not be preceded by any receives Pay(k: k) unless any receives Close(k: k) between within 1m
}
"""
KEYS = [f"order-{number}" for number in range(10)]

with FleetRun(RULES) as run:
    shop = run.start("shop", 0, options=["-Dbare=true"])
    shop.wait_for("up")
    last = "Hop" if CONTROL else "Close"
    shop.tell("\n".join(f"{key} Pay@own:dock {last}@own:till" for key in KEYS))
    shop.wait_for(f"got {last}", len(KEYS))
    run.settle(1)
    shop.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    reports, gaps = run.settle(5)

if not reports:
    give_up("nothing was reported")
says = {
    (report["rule"], report["bindings"]["k"]): "no outside order" in report.get("assumptions", [])
    for report in reports
}
unsaid = [
    key
    for key in KEYS
    if says.get(("closed-first", key)) and says.get(("none-left-open", key)) is False
]
print(
    f"Of {len(KEYS)} reports with `unless`, {len(unsaid)} leave out the assumption that they rest on"
)
sys.exit(1 if unsaid else 0)
