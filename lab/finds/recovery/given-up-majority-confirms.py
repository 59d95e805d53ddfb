#!/usr/bin/env python3
"""Three monitors are only cut off when the operator recovers without them, and then confirm a rule.

CONTROL=1 leaves out the recovery.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, wait_for
from harness.setups.faults import FaultyCluster

LOST, LEFT = [0, 1, 2], [3, 4, 5]

with FaultyCluster(network=True, heap="384m", places=6) as c:
    c.start(c.members)
    c.await_ready(limit=150)
    c.cut(LOST, LEFT)
    if not CONTROL:
        c.members = [3, 4, 5, 1, 2]
        c.start([5])
        wait_for(lambda: c.call(5, "status")[0] == 200, 60, 0.2)
        time.sleep(5)
        c.run("monitors", "recover", "--without", ",".join(map(c.address, LOST)), only=LEFT)
        c.await_ready(LEFT)
    time.sleep(5)
    c.await_ready(LOST)
    (c.work / "new.rules").write_text("rule confirmed {\n  never Dock sends Nothing\n}\n")
    if c.run("rules", "apply", c.work / "new.rules", only=[1, 2]).returncode:
        give_up("the rule was not confirmed")
    c.heal()
    time.sleep(30)
    c.await_ready([1, 2, 3, 4])
    is_lost = "confirmed" not in c.call(3, "rules")[1]["text"]
print("The confirmed rule is lost" if is_lost else "The confirmed rule is in force")
sys.exit(1 if is_lost else 0)
