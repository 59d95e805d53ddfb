#!/usr/bin/env python3
"""Searches for the key `50%` without encoding the sign. CONTROL=1 encodes it."""

import json
import sys

sys.dont_write_bytecode = True
from harness.api import http
from harness.script import CONTROL
from harness.setups.till import PAID, TillRun, until

with TillRun() as run:
    run.up(PAID, 1)
    shop = run.shop("shop")
    shop.tell("bad 50%")
    shop.tell("bads other 19")
    until("20 reports", 30, lambda: run.get("status")["reports"] == 20)
    status, text = http(
        f"{run.url(0)}/api/v1/reports?chains=false&key=50%{'25' if CONTROL else ''}"
    )
    wrong = sum(it["bindings"]["o"] != "50%" for it in json.loads(text).get("reports", []))
print(f"the answer was {status}, with {wrong} reports of other keys")
sys.exit(1 if wrong else 0)
