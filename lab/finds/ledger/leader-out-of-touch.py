#!/usr/bin/env python3
"""The leader's second port, on which monitors exchange records, is blocked. Its ledger port still works. It needs root.

The other four must go on checking. With CONTROL=1 the same happens to a monitor that does not lead.
"""

import collections
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, instant, say
from harness.setups.faults import FaultyCluster

with FaultyCluster(network=True) as c:
    c.start(c.members)
    c.await_ready()
    c.sim("--rate", 4000, "--nodes", 4, "--seconds", 120, "--bug-rate", 0.05)
    c.await_load()
    time.sleep(10)
    c.await_ready(path="steady")
    victim = (c.leader() + CONTROL) % 5
    others = [i for i in c.members if i != victim]
    c.drop(others, [victim], (1, 1))
    began = time.time()
    say("the other monitors cannot reach the second port of monitor", victim)

    time.sleep(45)
    status = c.status(others)
    say(
        "monitors:",
        [(m["state"], "leader") if m["leader"] else m["state"] for m in status["monitors"]],
    )
    gaps = [change["gap"] for change in c.feed(others[0], "gaps", "&chains=false&keys=false")]
    say(
        "gaps:",
        dict(collections.Counter(gap["reason"] for gap in gaps)),
        f"checkedThrough is {time.time() - instant(status['checkedThrough']):.1f} s old",
    )
    ranges = {
        part
        for gap in gaps
        if gap["to"] is None or instant(gap["to"]) > began + 30
        for part in gap.get("keyRanges") or range(60)
    }
    print(f"{len(ranges)} of 60 key ranges are still not checked 30 s into the fault")
    sys.exit(1 if ranges else 0)
