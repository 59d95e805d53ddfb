#!/usr/bin/env python3
"""The actor that takes a payment spawns a persistent actor, which sends a message in its set-up and then releases the goods. The path passes no third actor.

CONTROL=1 leaves that message out.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.fleet import FleetRun

RULES = "".join(
    f"""
rule {name} {{
  when any sends Release(k: k)
  {must} be preceded by any receives Pay(k: k) through Clerk within 1m
}}
"""
    for name, must in (("paid", "must"), ("not-paid", "must not"))
)
KEYS = [f"order-{number}" for number in range(20)]

with FleetRun(RULES) as run:
    options = ["-Dbare=true", f"-Dsilent={CONTROL}"]
    shop = stores.start(run, "shop", 0, options=options, main="Spawner")
    time.sleep(4)
    shop.tell("\n".join(KEYS))
    shop.wait_for("got Release", len(KEYS))
    reports, _ = run.settle()

false, unreported = reported(reports, "paid"), set(KEYS) - reported(reports, "not-paid")
print(f"Of {len(KEYS)} releases: {len(false)} false reports, {len(unreported)} not reported")
sys.exit(1 if false or unreported else 0)
