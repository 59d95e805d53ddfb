#!/usr/bin/env python3
"""apps-7: `reports --groups` with a time, key or actor counts only 5,000 reports, and does not say so.

Run it from the project's root, with PORT set. CONTROL=1 makes 400 later reports in place of 6,000.
"""

import json
import sys
import time

from harness.script import CONTROL
from harness.setups.till import PAID, TillRun, until

RULES = PAID + "rule no-questions { never Dock receives Ask(order: o) }\n"
LATER = 400 if CONTROL else 6000

with TillRun() as run:
    run.up(RULES, 1)
    began = run.get("status")["now"]
    shop = run.shop("shop")
    run.await_steady()
    time.sleep(3)
    shop.tell("ask first")
    for burst in range(LATER // 200):
        time.sleep(0.4)
        shop.tell(f"bads {burst} 200")
    until("every report", 60, lambda: run.get("status")["reports"] == LATER + 1)
    listed = run.cli("reports", "--from", began, "--json").stdout.count("\n")
    table = run.cli("reports", "--groups", "--from", began)
    lines = run.cli("reports", "--groups", "--from", began, "--json").stdout.splitlines()
    counted = sum(json.loads(line)["count"] for line in lines)
    print(table.stdout + table.stderr)
    print(f"the selection lists {listed} reports, and its groups count {counted}")
    sys.exit(0 if counted == listed else 1)
