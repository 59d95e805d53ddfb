#!/usr/bin/env python3
"""An application is started with the agent on a journal that it wrote before it was monitored.

Well after that, new orders are booked, released and closed, with no race and no fault. CONTROL=1 begins with an empty journal.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.fleet import FleetRun, under_gap

RULES = """
rule no-race {
  history from any receives Book(k: k) until any receives Close(k: k)
  when any receives Release(k: k)
  must not be concurrent with any receives Pay(k: k)
}
"""
KEYS = [f"order-{number}" for number in range(20)]
BARE = ["-Dbare=true"]

with FleetRun(RULES) as run:
    if not CONTROL:
        old = run.start("old", 0, options=BARE, agent=None)
        old.wait_for("up")
        old.tell("first Hop@stored:books Hop@own:done")
        old.wait_for("got Hop", 2)
        old.end()
    shop = run.start("shop", 0, options=BARE)
    shop.wait_for("up")
    time.sleep(3)
    shop.tell("second Hop@stored:books")
    shop.wait_for("got Hop")
    time.sleep(25)
    for key in KEYS:
        dock = f"own:dock-{key}"
        shop.tell(f"{key} Book@{dock} Pay@{dock} Release@{dock} wait:1000 Close@{dock}")
    shop.wait_for("got Close", len(KEYS))
    reports, gaps = run.settle()
    releases = [got for got in run.receives() if got.type == "Release"]

flagged = sum(under_gap(gaps, "no-race", got) for got in releases)
print(f"Of {len(KEYS)} releases of new orders, {flagged} lie under a gap")
sys.exit(1 if flagged or reported(reports, "no-race") else 0)
