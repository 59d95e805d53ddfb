#!/usr/bin/env python3
"""A member whose classic actor could stash is killed while idle, and another ships its ring.

It owed no step by then, so the races across its death can be decided, and must be reports.
CONTROL=1 gives it a plain actor instead.
"""

import signal
import sys
import tempfile
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 5m
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with (
    tempfile.TemporaryDirectory(prefix="spool-", dir="/dev/shm") as spool,
    FleetRun(RULES) as run,
):
    survivor = run.start("survivor", 0, agent=f",spool={spool}")
    victim = run.start("victim", 1, agent=f",spool={spool}")
    victim.wait_for("up", 2)
    victim.tell(f"errand Hop@{'own' if CONTROL else 'stashing'}:clerk")
    victim.wait_for("got")
    survivor.tell("\n".join(f"{key} Pay@own:till" for key in KEYS))
    survivor.wait_for("got Pay", len(KEYS))
    time.sleep(3)
    victim.signal(signal.SIGKILL)
    survivor.wait_for("removed")
    survivor.tell("\n".join(f"{key} Release@Order:{key}" for key in KEYS))
    survivor.wait_for("got Release", len(KEYS))
    reports, gaps = run.settle()

if any(gap.get("cause") == "node-silent" for gap in gaps):
    give_up("the victim's ring was not shipped in time")
missing = set(KEYS) - reported(reports, "paid-first")
print(f"Of {len(KEYS)} races, {len(missing)} have no report")
sys.exit(1 if missing else 0)
