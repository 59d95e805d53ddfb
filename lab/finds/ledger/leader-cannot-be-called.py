#!/usr/bin/env python3
"""No monitor can call the leader's ledger port, while the leader's own calls work. It needs root.

The other four must go on storing and answering. With CONTROL=1 it happens to a follower.
CALLERS=1 lets one of the four still call.
"""

import collections
import os
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say
from harness.setups.faults import FaultyCluster

with FaultyCluster(network=True) as c:
    c.start(c.members)
    c.await_ready()
    c.sim("--rate", 1000, "--nodes", 2, "--seconds", 120, "--bug-rate", 0.2)
    c.await_load()
    time.sleep(5)
    c.await_ready(path="steady")
    victim = (c.leader() + CONTROL) % 5
    others = [i for i in c.members if i != victim]
    c.drop(others[int(os.environ.get("CALLERS", 0)) :], [victim], (2, 2))
    say("the other monitors cannot call the ledger port of monitor", victim)
    time.sleep(25)
    refusing = [i for i in others if c.call(i, "ready")[0] != 200]
    say("the leader is", c.leader(), "and the problems are")
    say([c.call(i, "status")[1].get("problem") for i in c.members])
    gaps = c.feed(others[0] if CONTROL else c.leader(), "gaps", "&chains=false&keys=false") or []
    say("gaps:", dict(collections.Counter(one["gap"]["reason"] for one in gaps)))
    print(f"{len(refusing)} of the 4 other monitors refuse reads 25 s into the fault")
    sys.exit(1 if refusing else 0)
