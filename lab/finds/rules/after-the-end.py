#!/usr/bin/env python3
"""rules-11: a trigger after its history's end stays open for ever, with no report and no gap.

CONTROL=1 sends the trigger before the end.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun

RULES = """
rule release-is-paid {
  history from Yard sends Book(shipment: s) until Yard sends Delivered(shipment: s)
  when Yard sends Release(shipment: s)
  must be followed by Yard sends Ack(shipment: s)
}
"""

with FreightRun(RULES) as run:
    order = ("release", 300, "delivered") if CONTROL else ("delivered", 300, "release")
    run.play("freight.Histories", "book", *order, wait=16)
    reports, gaps = run.reports_of("release-is-paid"), run.gap_count()

print(f"10 triggers have {reports} reports and {gaps} gaps")
sys.exit(0 if reports + gaps else 1)
