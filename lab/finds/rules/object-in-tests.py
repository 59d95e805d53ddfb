#!/usr/bin/env python3
"""rules-2: in `rules test`, Object matches no message.

CONTROL=1 names the message's own class.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun
from harness.up import causeline

TYPE = "Reroute" if CONTROL else "Object"
RULES = f"""
rule nothing-lost {{
  never dead letter Capture or Frontend fails or Dock leaves {TYPE} unhandled
}}

rule quiet-after-closing {{
  when Dock receives Close(dock: d)
  must not be followed by Dock(d) sends {TYPE} within 1h
}}
"""
UNHANDLED = "outside sends Reroute(shipment: 1)  Dock leaves Reroute unhandled"
CLOSED = "outside sends Close(dock: 1) to Dock(1)  Dock(1) sends Reroute(shipment: 1)"
TESTS = [
    (UNHANDLED, "nothing-lost untriggered", 1),
    (UNHANDLED, "nothing-lost violated", 0),
    (CLOSED, "quiet-after-closing held", 1),
    (CLOSED, "quiet-after-closing violated", 0),
]

wrong = 0
with FreightRun(RULES) as run:
    for trace, expectation, right in TESTS:
        run.file("a.tests", f'test "t" {{\n{trace}  expect {expectation}\n}}\n')
        code = causeline("rules", "test", run.rules, check=False).returncode
        print(f"expect {expectation}: exit code {code}, and {right} is right")
        wrong += code != right
    run.play("freight.Unhandled")
    print(f"the live cluster gives {run.reports_of('nothing-lost')} report for the first run")

print(f"{wrong} of 4 tests have the wrong result")
sys.exit(1 if wrong else 0)
