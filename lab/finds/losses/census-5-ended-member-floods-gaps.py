#!/usr/bin/env python3
"""
Promise (docs/losses.md): one fault is one gap.

An idle member's agent is paused for 40 s, and an operator ends that silent node. There may be an
incident for the silence, and one for the time after. CONTROL=1 leaves `nodes gone` out.
"""

import sys

sys.dont_write_bytecode = True
from five_monitors import Run, freeze_agent

from harness.script import CONTROL, give_up, wait_for

run = Run("rule no-release {\n  never any receives Release(k: k)\n}\n")
run.members = [0]


def is_silent():
    return any(it["state"] == "silent" for it in run.ask("status")["nodes"] if it["name"] == "till")


with run:
    dock, till = run.member("dock", 0), run.member("till", 1)
    dock.wait_for("up", 2)
    run.settle()
    freeze_agent(till)
    wait_for(is_silent, 60) or give_up("the node did not fall silent")
    if not CONTROL:
        run.ask("nodes/gone", {"name": "till"})
    run.settle(35)
    gaps = [gap for gap in run.gaps() if gap["reason"].startswith("till")]

incidents = {gap.get("incident", gap["id"]) for gap in gaps}
print(f"{len(gaps)} gaps in {len(incidents)} incidents")
sys.exit(1 if len(incidents) > 2 else 0)
