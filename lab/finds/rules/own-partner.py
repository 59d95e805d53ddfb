#!/usr/bin/env python3
"""record-5. One event fits over 4,095 patterns of a file that is within every limit. It is then
reported as concurrent with itself.

CONTROL=1 has one rule fewer.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

CLAUSES = "".join(
    f"  must not be concurrent with any receives Pay(k: k) within {100 + number}ms\n"
    for number in range(32)
)
RULES = "".join(
    f"rule alone-{number} {{\n  when any receives Pay(k: k)\n{CLAUSES}}}\n"
    for number in range(63 if CONTROL else 64)
)

with FleetRun(RULES) as run:
    shop = run.start("shop", 0, options=["-Dbare=true"])
    shop.wait_for("up")
    run.settle(3)
    shop.tell("\n".join(f"order-{number} Pay@own:dock" for number in range(5)))
    shop.wait_for("got Pay", 5)
    reports, gaps = run.settle()
    (status,) = run.read("status")
    if not status["rules"][0]["counts"]["triggers"]:
        give_up("nothing was checked")

for report in reports[:1]:
    print(report["rule"], report["summary"], report["trigger"], report["matches"])
print(f"Of 5 payments, each the only one of its key: {len(reports)} false reports")
sys.exit(1 if reports else 0)
