#!/usr/bin/env python3
"""No fault. Orders were booked before the rule was installed. Each is released, and closed over 10 minutes later.

Half are paid just before they close, and half never. CONTROL=1 books them after the rule's installation. It takes 12 minutes.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.fleet import FleetRun

RULES = """
rule paid-in-the-end {
  history from any receives Book(k: k) until any receives Close(k: k)
  when any receives Release(k: k)
  must be followed by any receives Pay(k: k)
}
"""
KEYS = [f"order-{number}" for number in range(20)]
PAID, UNPAID = KEYS[:10], KEYS[10:]

with FleetRun(RULES) as run:
    shop = run.start("shop", 0, options=["-Dbare=true"])
    shop.wait_for("up")
    time.sleep(3)
    first = "Book" if CONTROL else "Hop"
    shop.tell("\n".join(f"{key} {first}@own:{key} Release@own:{key}" for key in KEYS))
    shop.wait_for("got Release", len(KEYS))
    time.sleep(610)
    shop.tell("\n".join(f"{key} Pay@own:{key} Close@own:{key}" for key in PAID))
    shop.tell("\n".join(f"{key} Close@own:{key}" for key in UNPAID))
    shop.wait_for("got Close", len(KEYS))
    reports, gaps = run.settle()

lacking = set(UNPAID) - reported(reports, "paid-in-the-end")
print(f"Of {len(UNPAID)} unpaid orders: {len(lacking)} are not reported. Gaps: {len(gaps)}")
sys.exit(1 if lacking or gaps else 0)
