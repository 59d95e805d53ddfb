#!/usr/bin/env python3
"""rules-3: a field named `value` inside a Scala Option is never read.

CONTROL=1 reads the same numbers from fields with other names.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun

HAZARD = "hazard.code" if CONTROL else "hazard.value"
PRICE = "price.amount" if CONTROL else "price.value"
RULES = f"""
rule no-flammables {{ never any sends Load(shipment: s, {HAZARD}: 3) }}
rule only-flammables {{ never any sends Load(shipment: s, {HAZARD}: h) where h != 3 }}
rule cheap {{ never any sends Load(shipment: s, {PRICE}: p) where p > 100 }}
"""

with FreightRun(RULES) as run:
    run.play("freight.Options")
    run.show_report("only-flammables")
    missed = 10 - run.reports_of("no-flammables")
    false_reports = run.reports_of("only-flammables")
    unchecked = 10 - run.reports_of("cheap")

print(
    f"{missed} of 10 violations missed with no gap, {false_reports} false reports,"
    f" {unchecked} of 10 unchecked"
)
sys.exit(1 if missed + false_reports + unchecked else 0)
