#!/usr/bin/env python3
"""
Promise (CHANGELOG.md): "A run that never reached the monitors now shows as an exited node with a
gap, once another agent finds its note."

Eight runs of a short job have a wrong port for their monitor. Eight more have the right one and the
same `spool` folder, and then a JVM runs on. Each job exits cleanly, so no node may stay silent.

CONTROL=1 leaves out the second eight. The script needs root, for namespaces.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.script import CONTROL, give_up, wait_for
from harness.setups.upkeep import CONTAINER, PAID
from steps import StepsRig

RUNS = 8

with StepsRig(1) as rig:
    rig.begin(PAID)
    rig.members = [20]  # Nothing listens on that monitor's port.
    for number in range(RUNS):
        rig.steps(f"unheard-{number}", CONTAINER).exit()
    rig.members = [0]
    for number in range(0 if CONTROL else RUNS):
        rig.steps(f"job-{number}", CONTAINER).exit()
    rig.steps("last")
    if not wait_for(lambda: not any(rig.spool.glob("*.unheard")), 60):
        give_up("the notes were not found")
    rig.require_checked(time.time() + 20)
    silent = [name for name, state in rig.nodes() if state == "silent" and "unheard" in name]
    still_open = sum(not gap.get("to") for gap in rig.listed("gaps"))
print(f"{still_open} gaps are open, and {len(silent)} nodes are silent:", *silent)
sys.exit(1 if silent else 0)
