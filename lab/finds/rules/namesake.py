#!/usr/bin/env python3
"""rules-1b: the application's own Done also matches Pekko's.

CONTROL=1 writes its qualified name.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.freight import FreightRun

TYPE = "freight.namesakes.Done" if CONTROL else "Done"
RULES = f"""
rule ran {{ never Packer receives String }}
rule never-finishes {{ never Packer sends {TYPE} }}
"""

with FreightRun(RULES) as run:
    run.play("freight.namesakes.Namesakes")
    if run.reports_of("ran") != 10:
        give_up("the actors did not run")
    false_reports = run.reports_of("never-finishes")

print(f"{false_reports} false reports")
sys.exit(1 if false_reports else 0)
