"""stress-2: without TLS, 600 agents that connect at once lock each other out for minutes.

It needs 5 cores and 8 GB, and takes two minutes. CONTROL=1 uses TLS, which replaces the check of the connection's owner.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say
from harness.setups.overload import LoadedCluster

NODES = 600
os.environ["TLS"] = "1" if CONTROL else "0"

with LoadedCluster(3) as cluster:
    cluster.up()
    sim = cluster.sim("--nodes %d --rate 4000 --seconds 100" % NODES, heap="5g")
    cluster.follow(lambda: cluster.connected() >= NODES or sim.poll() is not None, limit=75)
    say(cluster.line())
    print(
        "Agents connected after %d s: %d of %d"
        % (time.time() - cluster.began, min(NODES, cluster.connected()), NODES)
    )
    sys.exit(0 if cluster.connected() >= NODES else 1)
