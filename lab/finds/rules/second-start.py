#!/usr/bin/env python3
"""rules-10: a second start of a history, a few seconds after its end, does not withdraw the assumption.

CONTROL=1 sends the second start at once.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun

RULES = """
rule released-once {
  history from Yard sends Book(shipment: s) until Yard sends Delivered(shipment: s)
  when Yard sends Release(shipment: s)
  must not be preceded by Yard sends Release(shipment: s)
}

rule paid-release {
  history from Yard sends Book(shipment: s) until Yard sends Delivered(shipment: s)
  when Yard sends Release(shipment: s)
  must be preceded by Yard sends Ack(shipment: s)
}
"""

with FreightRun(RULES) as run:
    first, second = ("book", "ack", "release", 500, "delivered"), ("book", 500, "release")
    run.play("freight.Histories", *first, 0 if CONTROL else 4000, *second)
    missed = 10 - run.reports_of("released-once")
    false_reports, gaps = run.reports_of("paid-release"), run.gap_count()

print(f"{missed} of 10 violations missed, {false_reports} false reports, {gaps} gaps")
sys.exit(1 if false_reports or (missed and not gaps) else 0)
