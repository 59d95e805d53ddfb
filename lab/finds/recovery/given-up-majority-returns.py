#!/usr/bin/env python3
"""Three monitors are cut off, the operator recovers without them, and then the network heals.

Only what is acknowledged 30 s or more after the healing is counted.
CONTROL=1 restarts the three before the network heals.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say, wait_for
from harness.setups.faults import FaultyCluster

LOST, LEFT = [0, 1, 2], [3, 4, 5]
RULE = "rule confirmed-after-healing {\n  never Dock sends Nothing\n}\n"


def report_ids(c, i):
    return {one["report"]["id"] for one in c.feed(i, "changes/reports", "&chains=false") or []}


with FaultyCluster(network=True, heap="384m", places=6) as c:
    c.start(c.members)
    c.await_ready(limit=150)
    c.cut(LOST, LEFT)
    c.members = [3, 4, 5, 1, 2]
    c.start([5])
    wait_for(lambda: c.call(5, "status")[0] == 200, 60, 0.2)
    time.sleep(5)
    done = c.run("monitors", "recover", "--without", ",".join(map(c.address, LOST)), only=LEFT)
    say("monitors recover:", (done.stdout + done.stderr).strip())
    c.await_ready(LEFT)
    if CONTROL:
        c.kill(*LOST)
        c.start(LOST)
    c.heal()
    say("the network has healed")
    time.sleep(30)
    c.await_ready([1, 2, 3, 4, 5])
    for i in range(6):
        status = c.call(i, "status")[1]
        leaders = [one["name"] for one in status.get("monitors", []) if one["leader"]]
        say("monitor", i, "is led by", leaders, "and says:", status.get("problem"))
    (c.work / "new.rules").write_text(RULE)
    done = c.run("rules", "apply", c.work / "new.rules", only=[1, 2])
    say("rules apply:", done.returncode, (done.stdout + done.stderr).strip())
    if done.returncode:
        sys.exit(print("the rule was not confirmed, so the run shows nothing") or 2)
    stale = [i for i in LEFT if RULE not in c.call(i, "rules")[1].get("text", RULE)]
    say("monitors that answer without the confirmed rule:", stale)
    c.members = [1, 2]
    c.sim("--nodes", 2, "--rate", 300, "--bug-rate", 0.1, "--seconds", 20).wait()
    time.sleep(10)
    acknowledged = report_ids(c, 1)
    say("reports by monitor:", [len(report_ids(c, i)) for i in range(6)])
    c.members = [3, 4, 5, 1, 2]
    c.kill(1)
    c.start([1])
    time.sleep(20)
    c.kill(2)
    c.start([2])
    say("restarted two monitors, one after the other")
    c.await_ready()
    time.sleep(20)
    lost = acknowledged - report_ids(c, 1)
    rule_lost = "confirmed-after-healing" not in c.call(1, "rules")[1]["text"]
    say("gaps:", len(c.feed(1, "gaps", "&chains=false&keys=false")))
    print(
        f"{len(lost)} of {len(acknowledged)} acknowledged reports"
        f" and {int(rule_lost)} of 1 confirmed rules were lost"
    )
    sys.exit(1 if lost or rule_lost or stale else 0)
