#!/usr/bin/env python3
"""rules-5: an entity has one path in `rules test` and another on a live cluster.

CONTROL=1 declares the kind by name.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun
from harness.up import causeline

BY = 'name "vip-*"' if CONTROL else 'path "/system/sharding/Customer/vip-*"'
RULES = f"""
actor Vip = {BY}
rule vips-stay {{ never Vip receives Suspend(customer: c) }}
"""
TESTS = """
entity Customer
test "a suspended VIP is reported" {
  outside sends Suspend(customer: "vip-1") to Customer("vip-1")
  expect vips-stay violated
}
"""

with FreightRun(RULES) as run:
    run.file("a.tests", TESTS)
    test = causeline("rules", "test", run.rules, check=False)
    print(test.text)
    run.play("freight.Paths")
    found, gaps = run.reports_of("vips-stay"), run.gap_count()

expected = 0 if test.returncode else 10
print(f"the rule test predicts {expected} reports, and the cluster gives {found}, with {gaps} gaps")
sys.exit(0 if found == expected else 1)
