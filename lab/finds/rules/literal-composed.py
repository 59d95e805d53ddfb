#!/usr/bin/env python3
"""rules-6: a text literal is changed to its composed form, and so no longer equals the same bytes in a message.

CONTROL=1 uses composed text in both.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun

FIRST = "G\u00f6teborg" if CONTROL else "Go\u0308teborg"
SECOND = "\u795e\u6238" if CONTROL else "\ufa19\u6238"
RULES = f"""
rule closed-ports {{
  never any sends Route(shipment: s, port: p) where p == "{FIRST}" or p == "{SECOND}"
}}
"""
TESTS = f"""
test "both ports are closed" {{
  outside sends Route(shipment: 1, port: "{FIRST}")
  outside sends Route(shipment: 2, port: "{SECOND}")
  expect closed-ports violated 2 times
}}
"""

with FreightRun(RULES) as run:
    run.file("a.tests", TESTS)
    run.must_pass("test")
    run.play("freight.Ports", "composed" if CONTROL else "decomposed")
    missed, gaps = 10 - run.reports_of("closed-ports"), run.gap_count()

print(f"{missed} of 10 violations missed, {gaps} gaps")
sys.exit(1 if missed else 0)
