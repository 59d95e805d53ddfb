#!/usr/bin/env python3
"""Of two members, only one has the agent, and it exits for good. The other runs on, and breaks a rule.

CONTROL=1 leaves the first member alone.
"""
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

RULES = "rule no-release {\n  never any receives Release(k: k)\n}\n"
KEYS = [f"order-{number}" for number in range(20)]
BARE = ["-Dbare=true"]

with FleetRun(RULES) as run:
    old = run.start("old", 0, options=BARE, agent=None)
    old.wait_for("up")
    canary = run.start("canary", 1, options=BARE)
    canary.wait_for("up", 2)
    time.sleep(5)
    if not any("has no agent" in gap["reason"] for gap in run.read("gaps")):
        give_up("the member with no agent never became a gap")
    if not CONTROL:
        canary.process.terminate()
        canary.process.wait()
    time.sleep(8)
    old.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    old.wait_for("got Release", len(KEYS))
    time.sleep(7)
    reports, gaps = run.settle(20)
    print(run.causeline("gaps"))
    silent = missed(run, reports, gaps, "no-release", "Release", KEYS)

print(f"Of {len(KEYS)} violations on the member with no agent, {len(silent)} lie under no gap")
sys.exit(1 if silent else 0)
