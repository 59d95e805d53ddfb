#!/usr/bin/env python3
"""Two members each keep a journal on their own disk. Word of a payment reaches a persistent actor only by way of its namesake on the other member, which `through` does not name.

CONTROL=1 gives the namesake another persistence id.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.fleet import FleetRun, missed

RULES = "".join(
    f"""
rule {name} {{
  when Account receives Release(k: k)
  {must} be preceded by Clerk receives Pay(k: k) through Clerk within 1m
}}
"""
    for name, must in (("paid", "must"), ("not-paid", "must not"))
)
KEYS = [f"order-{number}" for number in range(20)]
SUFFIX = "-west" if CONTROL else ""

with FleetRun(RULES) as run:
    west = run.start("west", 0, journal="west", options=["-Dbare=true"])
    west.wait_for("up")
    east = run.start("east", 1, journal="east", options=["-Dbare=true"])
    east.wait_for("up", 2)
    time.sleep(5)
    desk = f"desk:shop@{run.address(1)}"
    west.tell(
        "\n".join(
            f"{key} Pay@own:till-{key} Hop@stored:{key}{SUFFIX} Hop@{desk} Release@stored:{key}"
            for key in KEYS
        )
    )
    east.wait_for("got Release", len(KEYS))
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "paid", "Release", KEYS)

false = reported(reports, "not-paid")
print(f"Of {len(KEYS)} releases: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if false or silent else 0)
