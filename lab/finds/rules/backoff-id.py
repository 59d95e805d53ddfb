#!/usr/bin/env python3
"""connectors-7: a hashed entity's id leaves in the clear, as the name of its backoff supervisor.

CONTROL=1 runs the same entities with no such supervisor.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.freight import FreightRun

RULES = """
hash actor Patient

rule no-bills { never Patient sends Billed(visit: v) }
rule no-starts { never Patient starts }
"""
IDS = "secret-id-(10|[1-9])"

with FreightRun(RULES) as run:
    run.play("freight.Patients", "plain" if CONTROL else "backoff")
    if run.reports_of("no-bills") != 10:
        give_up("the entities did not run")
    print(*[it for it in run.causeline("reports").splitlines() if "secret-id-" in it][:3], sep="\n")
    in_reports, on_disk = run.in_reports(IDS), run.on_disk("secret-id-")

print(f"ids in the clear: {in_reports} in reports, {on_disk} on the monitor's disk")
sys.exit(1 if in_reports + on_disk else 0)
