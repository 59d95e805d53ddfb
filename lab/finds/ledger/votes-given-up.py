#!/usr/bin/env python3
"""Two monitors cannot be called for 15 s, though they can call. The leader dies, and the network is mended. It needs root.

Four monitors then run and are connected, and only one has ever stopped, so they must go on.
With CONTROL=1 the two are cut off both ways.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say, wait_for
from harness.setups.faults import FaultyCluster

with FaultyCluster(network=True) as c:
    c.start(c.members)
    c.await_ready(path="steady")
    leader = c.leader()
    rest = [i for i in c.members if i != leader]
    victims, others = rest[:2], [leader, *rest[2:]]
    c.cut(others, victims) if CONTROL else c.drop(others, victims, (0, 3))
    time.sleep(15)
    c.kill(leader)
    c.heal()
    began = time.time()
    back = wait_for(lambda: all(c.call(i, "ready")[0] == 200 for i in rest), 60, 0.2)
    for i in rest:
        say("monitor", i, "says:", c.call(i, "status")[1].get("problem"))
    print(
        f"the four connected monitors {'went on after' if back else 'still had no leader after'} {time.time() - began:.0f} s"
    )
    sys.exit(0 if back else 1)
