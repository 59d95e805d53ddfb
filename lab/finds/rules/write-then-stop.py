#!/usr/bin/env python3
"""connectors-2: a write that the journal confirms after its actor has stopped is no `persists`.

CONTROL=1 stops the actor in the write's callback.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.freight import FreightRun

RULES = """
rule never-closed { never Ledger persists Closed(invoice: i) }

rule close-is-stored {
  when Ledger receives Close(invoice: i)
  must cause Ledger persists Closed(invoice: i) within 2s
}
"""

with FreightRun(RULES) as run:
    output = run.play("freight.Ledgers", "later" if CONTROL else "at-once")
    if "recovered 10" not in output.splitlines():
        give_up("the journal does not hold 10 events")
    missed = 0 if run.gap_count() else 10 - run.reports_of("never-closed")
    false_reports = run.reports_of("close-is-stored")

print(f"{missed} of 10 violations missed with no gap, {false_reports} false reports")
sys.exit(1 if missed + false_reports else 0)
