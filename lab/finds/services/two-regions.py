#!/usr/bin/env python3
"""Two regions have the same actor system's name and ids, and stores of their own. The east is paid, and the west releases.

The argument is `snapshots` or `state`. In CONTROL=1 the east takes the payment under another id.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 1m
}
rule not-paid-first {
  when any receives Release(k: k)
  must not be preceded by any receives Pay(k: k) within 1m
}
"""
KEYS = [f"order-{number}" for number in range(20)]
SNAPSHOTS = sys.argv[1:] == ["snapshots"]
TARGET = "own:cache-" if SNAPSHOTS else "Summary:"


def region(name, number, prefix=""):
    (run.work / name).mkdir(exist_ok=True)
    program = stores.start(run, name, number, [number], options=[f"-Djournal={run.work / name}"])
    time.sleep(4)
    if SNAPSHOTS:
        program.tell("\n".join(f"cache {prefix}{key}" for key in KEYS))
    return program


with FleetRun(RULES) as run:
    west = region("west", 0)
    snapshot = "other Pay@own:cache-{0}\n" if SNAPSHOTS else ""
    west.tell("\n".join(f"{key} Book@{TARGET}{key}" for key in KEYS))
    west.wait_for("got Book", len(KEYS))
    time.sleep(1)
    west.tell("".join(snapshot.format(key) for key in KEYS) + "other Hop@own:dock")
    time.sleep(2)
    west.process.terminate()
    west.process.wait()
    prefix = "east-" if CONTROL else ""
    east = region("east", 1, prefix)
    east.tell("\n".join(f"{key} Pay@own:bank-{key} Book@{TARGET}{prefix}{key}" for key in KEYS))
    east.wait_for("got Book", len(KEYS))
    west = region("west", 0)
    west.tell("\n".join(f"{key} Hop@{TARGET}{key} Release@own:dock-{key}" for key in KEYS))
    west.wait_for("got Release", len(KEYS))
    if set(west.lines("cache Hop" if SNAPSHOTS else "summary Hop")) != {"1"}:
        give_up("an actor has not recovered its own region's state")
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "paid-first", "Release", KEYS)

false = reported(reports, "not-paid-first")
print(f"Of {len(KEYS)} unpaid releases: {len(silent)} silent misses, {len(false)} false reports")
sys.exit(1 if silent or false else 0)
