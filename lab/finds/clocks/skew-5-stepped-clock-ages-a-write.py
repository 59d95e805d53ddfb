#!/usr/bin/env python3
"""skew-5. A stepped clock on an application's machine gives no false report and no silent miss.

A JVM with no agent takes payments, persists them and exits. Its successor has the agent, recovers
them and releases the goods. Its wall clock has been stepped ahead by STEP (600) seconds. The
payments lie in the rules' window, so their absence from the records proves nothing.

CONTROL=1 leaves the clock alone. It needs a C compiler.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import under_gap
from machines import Machines

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 5m
}
rule not-paid-first {
  when any receives Release(k: k)
  must not be preceded by any receives Pay(k: k) within 5m
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with Machines(RULES) as run:
    old = run.member("old", agent=None, options=())
    old.tell("\n".join(f"{key} Pay@Account:{key}" for key in KEYS))
    old.wait_for("got", len(KEYS))
    time.sleep(2)
    old.process.terminate()
    old.process.wait()
    clocks = Clocks(run.work, "new")
    clocks.change(wall=0 if CONTROL else int(os.environ.get("STEP", 600)))
    new = run.member("new", 1, clocks, options=["-Ddated=true"])
    time.sleep(6)
    new.tell("\n".join(f"{key} Hop@Account:{key} Release@own:dock" for key in KEYS))
    new.wait_for("got Release", len(KEYS))
    if any(line.split()[1] != "1" for line in new.lines("held")):
        give_up("an account has not recovered its payment")
    reports, gaps = run.settle(11)
    releases = [got for got in run.receives() if got.type == "Release"]

false = reported(reports, "paid-first")
silent = {
    got.k
    for got in releases
    if not under_gap(gaps, "not-paid-first", got._replace(at=got.at - clocks.wall_ahead / 1e9))
} - reported(reports, "not-paid-first")
print(f"Of {len(KEYS)} paid orders: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if false or silent else 0)
