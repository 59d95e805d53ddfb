#!/usr/bin/env python3
"""connectors-12: `reports --key` finds nothing for a value as the application has it.

CONTROL=1 searches for each value as the report spells it.
"""

import json
import sys

from harness.script import CONTROL
from harness.setups.till import PAID, TillRun, until

LONG = "https://files.example/" + "x" * 300
SENT = {"decimal:12.50": "12.50", "double:100.0": "100.0", "decimal:0.0000005": "0.0000005"}
SENT[LONG] = LONG

with TillRun() as run:
    run.up(PAID, 1)
    shop = run.shop("shop")
    until("a checked moment", 30, lambda: run.get("status").get("checkedThrough"))
    shop.tell("sleep 3000")
    for value in SENT:
        shop.tell(f"bad {value}")
    until("the reports", 30, lambda: run.get("status")["reports"] == len(SENT))
    lines = run.cli("reports", "--json").stdout.splitlines()
    spelt = [str(json.loads(line, parse_float=str)["bindings"]["o"]) for line in lines]
    missed = 0
    for key in spelt if CONTROL else SENT.values():
        found = run.cli("reports", "--json", "--key", key).stdout.count("\n")
        print(f"--key {key[:40]}: {found}")
        missed += found != 1
    print(f"{missed} of {len(SENT)} searches missed a stored report")
    sys.exit(1 if missed else 0)
