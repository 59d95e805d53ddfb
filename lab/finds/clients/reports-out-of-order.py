#!/usr/bin/env python3
"""connectors-15: plain `reports` is not oldest first, once a report has grown.

CONTROL=1 leaves out the late payment that makes the first report grow.
"""

import json
import sys
import time

from harness.script import CONTROL
from harness.setups.till import TillRun, until

RULES = """rule paid {
  when Till sends Ship(order: o)
  must be preceded by Till sends Pay(order: o) within 1m
}
"""

with TillRun() as run:
    run.up(RULES, 1)
    shop = run.shop("shop")
    for order in range(5):
        shop.tell(f"bad {order}")
        time.sleep(1)
    until("five reports", 30, lambda: run.get("status")["reports"] == 5)
    if not CONTROL:
        shop.tell("good 0")
    time.sleep(5)
    reports = [json.loads(line) for line in run.cli("reports", "--json").stdout.splitlines()]
    for report in reports:
        print(report["bindings"], report["settledAt"], report["acknowledgedAt"])
    late = sum(a["settledAt"] > b["settledAt"] for a, b in zip(reports, reports[1:]))
    print(f"{late} of {len(reports)} reports come after a newer one")
    sys.exit(1 if late else 0)
