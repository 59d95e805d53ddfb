#!/usr/bin/env python3
"""rules-7: one sequence rule, at 300 triggers a second and with no violation, puts the other rules under gaps.

CONTROL=1 leaves that rule out.
"""

import collections
import os
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun

SECONDS = int(os.environ.get("DURATION") or 50)
RATE = int(os.environ.get("RATE") or 300)
TRUCKS = int(os.environ.get("TRUCKS") or 60)
RULES = """
rule paid {
  when Gate sends Release(shipment: s)
  must be preceded by Payment sends Ack(shipment: s) within 3s
}
"""
SEQUENCE = """
rule earlier-loads-arrive {
  when Gate sends Release(shipment: a, truck: t) then Gate sends Release(shipment: b, truck: t)
  must not be followed by Truck(t) sends Lost(shipment: a) within 1h
}
"""

with FreightRun(RULES if CONTROL else RULES + SEQUENCE) as run:
    run.must_pass("check")
    run.play("freight.Steady", RATE, SECONDS, TRUCKS, monitors=3, wait=16)
    gaps = [gap for gap in run.read("gaps") if "paid" in gap.get("rules", ["paid"])]
    (status,) = run.read("status")

for reason, number in collections.Counter(gap["reason"] for gap in gaps).most_common():
    print(number, "gaps:", reason)
held = next(rule for rule in status["rules"] if rule["name"] == "paid")["counts"]["held"]
total = RATE * SECONDS
print(
    f"the rule 'paid' lies under {len(gaps)} gaps,"
    f" and {total - held} of its {total} triggers have no verdict"
)
sys.exit(1 if gaps else 0)
