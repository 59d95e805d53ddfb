#!/usr/bin/env python3
"""A pattern matches, and then the rule file is only laid out anew. CONTROL=1 adds a comment instead."""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.till import PAID, TillRun, until

with TillRun() as run:
    run.up(monitors=1)
    shop = run.shop("shop")
    time.sleep(4)
    shop.tell("good first")
    until("a verdict", 30, lambda: run.counts("paid")["held"] == 1)
    edited = "# Reviewed\n" + PAID if CONTROL else PAID.replace("Pay(order: o)", "Pay(order:o)")
    run.cli("rules", "apply", run.file("edited.rules", edited))
    time.sleep(3)
    rule = run.get("status")["rules"][0]
print(f"held {rule['counts']['held']}, and never matched: {rule['neverMatched']}")
sys.exit(1 if rule["neverMatched"] else 0)
