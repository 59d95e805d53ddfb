#!/usr/bin/env python3
"""
Promise (CHANGELOG.md): a JVM with an older agent is refused under a gap, and its node ends by itself
once a new agent finds its files.

Two shops run under 0.7.0, and on through the monitors' upgrade. One then exits, the other is killed,
and a third starts with the present agent. Every violation must have a report or a gap, none that an old
agent recorded after the upgrade may be reported, and no gap may stay open.
CONTROL=1 runs the present release from the start. OLD_070 may name a built checkout.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, wait_for
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.members = [0]
    present = rig.program, rig.home
    spool = f",spool={rig.work / 'spool'}"
    if not CONTROL:
        rig.use_release("0.7.0")
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    exits, killed = rig.app("exits", 10_000, spool), rig.app("killed", 20_000, spool, True)
    time.sleep(8)
    rig.stop()
    stopped = time.time()
    rig.program, rig.home = present
    rig.start()
    rig.require_ready()
    time.sleep(8)
    exits.exit()
    killed.signal(signal.SIGKILL)
    later = rig.app("later", 30_000, spool)
    closed = wait_for(lambda: all(gap.get("to") for gap in rig.listed("gaps")), 100)
    settled = time.time() + 10
    time.sleep(20)
    rig.show_gaps()
    results = [rig.check(app) for app in (exits, killed, later)]
    of_old_agents = sum(rig.check(app, after=stopped)["reported"] for app in (exits, killed))
    afterwards = rig.check(later, after=settled)
if not (results[0]["reported"] and afterwards["violations"]):
    give_up("nothing was reported before the upgrade, or nothing was broken after it")
demands = {
    "a verdict is wrong": not any(it["false"] or it["silent"] for it in results),
    "an old agent's records were judged": CONTROL or not of_old_agents,
    "a gap stays open": closed,
    "the new agent is not checked": afterwards["reported"] == afterwards["violations"],
}
print("; ".join(fault for fault, met in demands.items() if not met) or "all is right")
sys.exit(0 if all(demands.values()) else 1)
