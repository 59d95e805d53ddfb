"""stress-4: when the heap cannot index 20 s of batches, each monitor throws away batches that it has just confirmed.

Three monitors of 256m take a light load from 500 nodes, with no fault. It needs 5 cores, 8 GB and three minutes.
CONTROL=1 gives them 512m.
"""

import os
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, instant, say
from harness.setups.overload import LoadedCluster, rules

os.environ["TLS"] = "1"  # See stress-2.

with LoadedCluster(3, size=3, heap="512m" if CONTROL else "256m") as cluster:
    cluster.up()
    sim = cluster.sim(
        "--nodes 500 --rate 5000 --seconds 75 --bug-rate 0.01", rules("paid-release"), heap="4g"
    )
    cluster.follow(
        lambda: cluster.connected() >= 500 and cluster.status["openGaps"] == 0, limit=120
    )
    cluster.connected() >= 500 or give_up("the nodes did not connect")
    calm = cluster.marks[-1][2] + 15
    cluster.follow(lambda: sim.poll() is not None)
    cluster.reasons()
    say("logSeconds:", [monitor["figures"]["logSeconds"] for monitor in cluster.status["monitors"]])
    lost = [
        gap
        for gap in list(cluster.gaps.values())
        if instant(gap["from"]) > calm and gap["reason"].startswith("records of sim-")
    ]
    print(
        "Gaps for records that 'did not arrive', from 15 s after all nodes had connected: %d"
        % len(lost)
    )
    sys.exit(1 if lost else 0)
