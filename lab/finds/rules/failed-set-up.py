#!/usr/bin/env python3
"""rules-8: a typed actor whose first set-up throws keeps the wrong kind for good, so its rules miss it and its hashed id leaves in the clear.

CONTROL=1 lets the first set-up succeed.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun

RULES = """
hash actor Customer
rule customer-charged { never Customer receives Charge(invoice: i) }
rule anyone-charged { never any receives Charge(invoice: i) }
"""

with FreightRun(RULES) as run:
    run.play("freight.Registry", "steady" if CONTROL else "flaky")
    run.show_report("anyone-charged")
    missed, gaps = 10 - run.reports_of("customer-charged"), run.gap_count()
    in_reports = run.in_reports("passport-[0-9]*")
    on_disk = run.on_disk("passport-")

print(
    f"{missed} of 10 violations missed, {gaps} gaps;"
    f" ids in the clear: {in_reports} in reports, {on_disk} on the monitor's disk"
)
sys.exit(1 if missed + in_reports + on_disk else 0)
