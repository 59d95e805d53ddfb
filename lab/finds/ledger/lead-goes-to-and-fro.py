#!/usr/bin/env python3
"""The second ports of two monitors are blocked, and one of the two leads. It needs root.

The other three must go on checking. The pair is the one that hands the lead to each other, which is
found by blocking one leader at a time. CONTROL=1 blocks two monitors that do not lead.
"""

import collections
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, instant, say, wait_for
from harness.setups.faults import FaultyCluster


def block(c, *victims):
    c.drop(c.members, victims, (1, 1))


def successor(c):
    old = c.leader()
    block(c, old)
    others = [i for i in c.members if i != old]
    wait_for(lambda: c.leader(others) not in (None, old), 20, 0.2)
    c.heal()
    time.sleep(5)
    c.await_ready(path="steady")
    say("the lead went from", old, "to", c.leader())
    return c.leader()


with FaultyCluster(network=True) as c:
    c.start(c.members)
    c.await_ready()
    time.sleep(5)
    pair = [successor(c), successor(c)]
    if CONTROL:
        pair = [i for i in c.members if i not in pair][:2]
    others = [i for i in c.members if i not in pair]
    c.sim("--rate", 1000, "--nodes", 2, "--seconds", 120, "--bug-rate", 0.05)
    c.await_load()
    time.sleep(5)
    c.await_ready(path="steady")
    block(c, *pair)
    began, leaders = time.time(), []
    say("no monitor can reach the second ports of", pair)
    while time.time() < began + 40:
        leader = c.leader(others)
        if leader is not None and leaders[-1:] != [leader]:
            leaders.append(leader)
            say("led by", leader)
        time.sleep(0.2)
    gaps = [change["gap"] for change in c.feed(others[0], "gaps", "&chains=false&keys=false")]
    gaps = [gap for gap in gaps if "clocks' error" not in gap["reason"]]
    say("gaps:", dict(collections.Counter(gap["reason"] for gap in gaps)))
    say("latest gap ends at", max((instant(g["to"]) - began for g in gaps if g["to"]), default=0))
    print(f"{len(gaps)} gaps and {len(leaders) - 1} changes of leader in 40 s")
    sys.exit(1 if gaps else 0)
