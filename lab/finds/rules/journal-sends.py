#!/usr/bin/env python3
"""rules-12: `sends Object` matches a persistent actor's traffic with its journal.

CONTROL=1 handles the same commands with no write.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun

RULES = """
rule answers {
  when Account receives Debit(invoice: i)
  must cause Account sends Object within 1s
}

rule stays-quiet {
  when Account receives Debit(invoice: i)
  must not cause Account sends Object within 1s
}
"""

with FreightRun(RULES) as run:
    run.play("freight.Account", "none" if CONTROL else "persist")
    run.show_report("stays-quiet")
    missed = 10 - run.reports_of("answers")
    false_reports, gaps = run.reports_of("stays-quiet"), run.gap_count()

print(f"{missed} of 10 violations missed, {false_reports} false reports, {gaps} gaps")
sys.exit(1 if missed + false_reports else 0)
