#!/usr/bin/env python3
"""One of a rule's two clauses has a misspelt field, and is corrected. The rule's error, on which
CauselineRuleError rests, should end. CONTROL=1 gives the rule only that clause."""

import sys
import time

sys.dont_write_bytecode = True
from harness.api import http
from harness.script import CONTROL
from harness.setups.till import TillRun, until

OTHER = "" if CONTROL else "must not be preceded by Till sends Ask(order: o) within 2s"
RULE = f"""rule paid {{
  when Till sends Ship(order: o)
  must be preceded by Till sends Pay(%s: o) within 2s
  {OTHER}
}}
"""
with TillRun() as run:
    run.up(RULE % "ordre", 1)
    shop = run.shop("shop")
    time.sleep(5)
    shop.tell("good first")
    print("misspelt:", until("the error", 30, lambda: run.counts("paid")["errors"]))
    run.cli("rules", "apply", run.file("right.rules", RULE % "order"))
    run.cli("off", "rule", "paid")
    run.cli("on", "rule", "paid")
    shop.stdin.close()
    shop.wait()
    shop = run.shop("shop")
    time.sleep(8)
    held = run.counts("paid")["held"]
    shop.tell("goods second 10")
    until("the verdicts", 30, lambda: run.counts("paid")["held"] >= held + (10 if CONTROL else 20))
    until("", 20, lambda: not run.counts("paid")["errors"], must=False)
    errors = run.counts("paid")["errors"]
    print("corrected, switched off and on, and with a new JVM:", errors)
    lines = http(f"{run.url(0)}/metrics")[1].splitlines()
    print(*(line for line in lines if line.startswith("causeline_rule_errors")))
sys.exit(1 if errors else 0)
