#!/usr/bin/env python3
"""
Promise (docs/reports.md, The web page): coverage is green only where the rule was installed and some
application ran.

An application runs and exits. For 20 s none runs, and then it runs again. Two hours later,
`retention --nodes 1h` deletes both nodes. `coverage` must not say that one ran in the pause.

CONTROL=1 sets no retention. libfaketime stands for the two hours.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.later import require_later, restart_later
from harness.script import CONTROL, give_up, instant, say, wait_for
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.members = [0]
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.app("shop", 1000).exit()
    middle = time.time() + 10
    time.sleep(20)
    rig.app("shop", 2000).exit()
    time.sleep(5)
    restart_later(rig, 7200)
    require_later(rig, 7200)

    def spans_over_pause() -> int:
        spans = rig.get(0, "coverage")["running"]
        say(spans)
        return sum(instant(it["from"]) < middle < instant(it["to"]) for it in spans)

    if spans_over_pause():
        give_up("the pause did not show before any retention")
    if not CONTROL:
        rig.run("retention", "--nodes", "1h", quiet=True)
        if not wait_for(lambda: not rig.status()["nodes"], 90):
            give_up("the nodes were not deleted")
    wrong = spans_over_pause()
print(f"{wrong} spans say that an application ran in the 20 s in which none did")
sys.exit(1 if wrong else 0)
