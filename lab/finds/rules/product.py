#!/usr/bin/env python3
"""rules-1: a message class named Product matches every Scala case class.

CONTROL=1 writes its qualified name.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun
from harness.up import causeline

TYPE = "freight.Product" if CONTROL else "Product"
RULES = f"""
rule ships-known-goods {{
  when Order sends Ship(sku: s)
  must be preceded by Catalog sends {TYPE}(sku: s) within 1m
}}

rule refuses-unknown-goods {{
  when Order sends Refuse(sku: s)
  must not be preceded by Catalog sends {TYPE}(sku: s) within 1m
}}
"""

with FreightRun(RULES) as run:
    check = causeline("rules", "check", run.rules, "--classpath", run.class_path, check=False)
    print(check.text)
    if check.returncode:
        print("refused; 0 wrong")
        sys.exit(0)
    run.play("freight.Products")
    run.show_report("refuses-unknown-goods")
    missed = 10 - run.reports_of("ships-known-goods")
    false_reports, gaps = run.reports_of("refuses-unknown-goods"), run.gap_count()

print(f"{missed} of 10 violations missed, {false_reports} false reports, {gaps} gaps")
sys.exit(1 if missed + false_reports else 0)
