#!/usr/bin/env python3
"""An entity starts before the first rules are installed, and a twin is then paid elsewhere. Over two minutes later the
first one, which never heard of the payment, takes a release.

CONTROL=1 installs the rules before the entity starts.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.fleet import FleetRun, missed

RULES = """
rule paid-first {
  when Order(k) receives Release(k: k)
  must be preceded by Order(k) receives Pay(k: k) within 10m
}
rule not-paid-first {
  when Order(k) receives Release(k: k)
  must not be preceded by Order(k) receives Pay(k: k) within 10m
}
"""
KEYS = [f"order-{number}" for number in range(20)]
OPTIONS = ["-Dpekko.cluster.sharding.passivation.strategy=none"]

with FleetRun(RULES, install=CONTROL) as run:
    # These two are the halves of a split brain. Each has all the shards.
    left = run.start("left", 0, seeds=[0], options=OPTIONS)
    right = run.start("right", 1, seeds=[1], options=OPTIONS)
    left.wait_for("up")
    right.wait_for("up")
    left.tell("\n".join(f"{key} Hop@Order:{key}" for key in KEYS))
    left.wait_for("got", len(KEYS))
    time.sleep(3)
    run.causeline("rules", "apply", run.work / "case.rules")
    time.sleep(5)
    right.tell("\n".join(f"{key} Pay@Order:{key} stop" for key in KEYS))
    right.wait_for("got Pay", len(KEYS))
    time.sleep(140)
    left.tell("\n".join(f"{key} Release@Order:{key}" for key in KEYS))
    left.wait_for("got Release", len(KEYS))
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "paid-first", "Release", KEYS)

false = reported(reports, "not-paid-first")
print(
    f"Of {len(KEYS)} releases that no payment led to: {len(silent)} silent misses, {len(false)} false reports"
)
sys.exit(1 if silent or false else 0)
