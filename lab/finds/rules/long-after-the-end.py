#!/usr/bin/env python3
"""A rule is added to a running system. Orders are closed, and get a release once the monitors have forgotten that.

CONTROL=1 has the rule from the start. It takes 25 minutes.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.fleet import FleetRun, missed

BEFORE = "rule other {\n  never any receives Hop(k: k) where k == 0\n}\n"
ADDED = """
rule paid-in-the-end {
  history from any receives Book(k: k) until any receives Close(k: k)
  when any receives Release(k: k)
  must be followed by any receives Pay(k: k)
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with FleetRun(BEFORE + (ADDED if CONTROL else "")) as run:
    shop = run.start("shop", 0, options=["-Dbare=true"])
    shop.wait_for("up")
    time.sleep(3)
    (run.work / "case.rules").write_text(BEFORE + ADDED)
    run.causeline("rules", "apply", run.work / "case.rules")
    time.sleep(5)
    shop.tell("\n".join(f"{key} Book@own:dock Close@own:dock" for key in KEYS))
    time.sleep(810)
    # An end is forgotten only when another comes to its key range.
    shop.tell("\n".join(f"other-{number} Book@own:dock Close@own:dock" for number in range(600)))
    time.sleep(10)
    shop.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    shop.wait_for("got Release", len(KEYS))
    time.sleep(605)
    reports, gaps = run.settle()
    still_open = missed(run, reports, gaps, "paid-in-the-end", "Release", KEYS)

print(f"Of {len(KEYS)} releases after their order's end, {len(still_open)} have no gap")
sys.exit(1 if still_open else 0)
