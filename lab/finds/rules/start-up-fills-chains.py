#!/usr/bin/env python3
"""K24: a thread's waits at its start fill a later chain, which then says that it is incomplete.

CONTROL=1 waits only twice.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.freight import FreightRun

RULES = "rule keeps { never any sends Discard(id: i) }"

with FreightRun(RULES) as run:
    run.play("freight.StartUp", 2 if CONTROL else 600)
    if run.reports_of("keeps") != 1:
        give_up("there is not exactly one report")
    incomplete = sum(report.get("complete") is False for report in run.read("reports"))

print(f"{incomplete} of 1 chains are incomplete")
sys.exit(1 if incomplete else 0)
