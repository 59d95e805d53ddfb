#!/usr/bin/env python3
"""Of two members only one has the agent, and it leaves the cluster while all monitors are down.

Its records all arrive afterwards, while checking is far behind. The other member runs on, and breaks a rule.
CONTROL=1 has it leave before the monitors are stopped.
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
    time.sleep(8)
    if not any("has no agent" in gap["reason"] for gap in run.read("gaps")):
        give_up("the member with no agent never became a gap")
    if not CONTROL:
        run.causeline("down")
        time.sleep(3)
    canary.tell("leave")
    canary.wait_for("ended")
    if CONTROL:
        time.sleep(8)
        run.causeline("down")
    time.sleep(20)
    run.causeline("up")
    time.sleep(10)
    canary.process.terminate()
    canary.process.wait()
    time.sleep(10)
    old.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    old.wait_for("got Release", len(KEYS))
    reports, gaps = run.settle(15)
    print(run.causeline("gaps"))
    silent = missed(run, reports, gaps, "no-release", "Release", KEYS)

print(f"Of {len(KEYS)} violations on the member with no agent, {len(silent)} lie under no gap")
sys.exit(1 if silent else 0)
