#!/usr/bin/env python3
"""rules-9: an actor that a nested Scala object writes with receiveMessagePartial has a digit as its kind.

CONTROL=1 writes the same handler with receiveMessage.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun

RULES = """
hash actor Shipper
rule paid-lift {
  when Crane sends Lift(shipment: s)
  must be caused by Shipper sends Paid(shipment: s) within 1m
}
rule never-declined { never Shipper sends Declined(shipment: s) }
"""

with FreightRun(RULES) as run:
    run.must_pass("check", "--classpath", run.class_path)
    run.play("freight.Harbour", "total" if CONTROL else "partial")
    run.show_report("paid-lift")
    missed = 10 - run.reports_of("never-declined")
    false_reports, gaps = run.reports_of("paid-lift"), run.gap_count()
    in_clear = run.on_disk("passport-")

print(
    f"{false_reports} false reports, {missed} of 10 violations missed, {gaps} gaps,"
    f" {in_clear} of 20 ids in the clear on the monitor's disk"
)
sys.exit(1 if missed + false_reports + in_clear else 0)
