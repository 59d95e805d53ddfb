#!/usr/bin/env python3
"""Every monitor is replaced in turn, while an application runs. Its own monitor goes last.

CONTROL=1 replaces its own monitor first.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    app = rig.app("shop", 1000)
    time.sleep(10)
    own = rig.status()["nodes"][0]["intake"]
    order = sorted(rig.members, key=lambda index: (rig.address(index) == own) != CONTROL)
    for old, new in zip(order, range(5, 10)):
        rig.run("monitors", "replace", rig.address(old), rig.address(new))
        rig.members = [index for index in rig.members if index != old] + [new]
        rig.start([new], cluster=rig.members if len(rig.members) > 1 else [old, new])
        rig.require_ready(rig.members)
        rig.await_ready(rig.members, 60, "steady")
        rig.stop([old])
        time.sleep(3)
        say("the node is at", rig.status()["nodes"][0].get("intake"))
    began = time.time()
    time.sleep(40)
    rig.run("status")
    rig.show_gaps()
    say("the agent says:", app.warnings()[-1:])
    result = rig.check(app, after=began)
if not result["violations"]:
    sys.exit(print("checkedThrough did not move, so the run shows nothing") or 2)
unreported = result["violations"] - result["reported"]
print(f"{unreported} of {result['violations']} violations after the move were not reported")
sys.exit(1 if unreported else 0)
