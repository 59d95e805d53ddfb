#!/usr/bin/env python3
"""A member with no agent outlives the only monitored one, takes payments, and stops. The operator runs 'nodes gone', as the gap says.

A monitored JVM of another cluster then takes releases, which are concurrent with those payments.
CONTROL=1 keeps the monitored member until the other has stopped.
"""
import re
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

RULES = """
rule no-race {
  when any receives Release(k: k)
  must not be concurrent with any receives Pay(k: k) within 20s
}
"""
KEYS = [f"order-{number}" for number in range(20)]
BARE = ["-Dbare=true"]

with FleetRun(RULES) as run:
    old = run.start("old", 0, options=BARE, agent=None)
    depot = run.start("depot", 2, seeds=(2,), system="depot", options=BARE)
    old.wait_for("up")
    depot.wait_for("up")
    canary = run.start("canary", 1, options=BARE)
    canary.wait_for("up", 2)
    time.sleep(5)
    if not any("has no agent" in gap["reason"] for gap in run.read("gaps")):
        give_up("the member with no agent never became a gap")
    if not CONTROL:
        canary.process.terminate()
        canary.process.wait()
    time.sleep(25)
    advice = re.findall(r"nodes gone ([^']+)'", str([gap["reason"] for gap in run.read("gaps")]))
    old.tell("\n".join(f"{key} Pay@own:till" for key in KEYS))
    old.wait_for("got Pay", len(KEYS))
    if CONTROL:
        old.process.terminate()
        old.process.wait()
    elif advice:
        old.end()
        run.causeline("nodes", "gone", advice[0].rstrip("\\"))
    else:
        give_up("no gap names the peer")
    time.sleep(3)
    depot.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    depot.wait_for("got Release", len(KEYS))
    times = [got.at for got in run.receives()]
    if times[-1] - times[0] > 18:
        give_up("the releases came too late")
    reports, gaps = run.settle(25)
    print(run.causeline("gaps"))
    silent = missed(run, reports, gaps, "no-race", "Release", KEYS)

print(f"Of {len(KEYS)} races with the member that had no agent, {len(silent)} lie under no gap")
sys.exit(1 if silent else 0)
