#!/usr/bin/env python3
"""rules-4: an actor that has a stash has the fields of a received message read after its handler has run.

CONTROL=1 runs the same handler in an actor with no stash.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.freight import FreightRun

RULES = """
actor Worker = name "loader"
rule never-twice { never Worker receives Parcel(id: p, status: "loaded") }
rule never-new { never Worker receives Parcel(id: p, status: "new") }
"""

with FreightRun(RULES) as run:
    run.play("freight.Mutable", "plain" if CONTROL else "stash")
    run.show_report("never-twice")
    missed = 10 - run.reports_of("never-new")
    false_reports, gaps = run.reports_of("never-twice"), run.gap_count()

print(f"{missed} of 10 violations missed, {false_reports} false reports, {gaps} gaps")
sys.exit(0 if missed + false_reports == 0 or (gaps and not false_reports) else 1)
