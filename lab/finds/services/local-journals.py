#!/usr/bin/env python3
"""Two members each keep a journal on their own disk, and each has a persistent actor with the same persistence id.

CONTROL=1 puts the member's name into the persistence id.
"""

import sys
import time

sys.dont_write_bytecode = True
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
SUFFIX = "-east" if CONTROL else ""

with FleetRun(RULES) as run:
    west = run.start("west", 0, journal="west", options=["-Dbare=true"])
    west.wait_for("up")
    east = run.start("east", 1, journal="east", options=["-Dbare=true"])
    east.wait_for("up", 2)
    time.sleep(5)
    west.tell("\n".join(f"{key} Pay@stored:{key} stop" for key in KEYS))
    west.wait_for("got", len(KEYS))
    time.sleep(3)
    east.tell("\n".join(f"{key} Hop@stored:{key}{SUFFIX} Release@own:dock-{key}" for key in KEYS))
    east.wait_for("got Release", len(KEYS))
    if any(line.split()[1] != "0" for line in east.lines("held")):
        give_up("an actor in the east has recovered an event")
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "paid-first", "Release", KEYS)

links = 0
for report in reports:
    nodes = {event["id"]: event["node"] for event in report["events"]}
    links += sum(nodes[link["from"]] != nodes[link["to"]] for link in report["links"])
false = reported(reports, "not-paid-first")
print(
    f"Of {len(KEYS)} releases that no payment led to: {len(silent)} silent misses, {len(false)} false reports, "
    f"{links} links between the members"
)
sys.exit(1 if silent or false or links else 0)
