"""K12: a rule that is broken thousands of times a second puts the other rules under gaps.

Five monitors on 4 cores check the reference load. It needs 6 cores and three minutes. CONTROL=1 leaves the flooding rule out.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say
from harness.setups.overload import LoadedCluster, rules

FLOOD = """
rule flood {
  when any receives Book(shipment: s)
  must be preceded by any sends Delivered(shipment: s) within 1s
}
"""

with LoadedCluster(4) as cluster:
    cluster.up()
    sim = cluster.sim(
        "--rate 150000 --ramp 20 --seconds 45", rules("reference") + ("" if CONTROL else FLOOD)
    )
    cluster.follow(lambda: sim.poll() is not None)
    cluster.achieved().get("heldRate") or give_up("the simulator did not hold its rate")
    time.sleep(5)
    cluster.reasons()
    moves = sum(
        cluster.log_of(monitor).count("no longer shares the checking") for monitor in range(5)
    )
    say("times that the leader took a healthy monitor's share away:", moves)
    others = [
        gap
        for gap in list(cluster.gaps.values())
        if gap["rules"] != ["flood"] and "clocks' error" not in gap["reason"]
    ]
    oldest = max(now - through for seen, through, now in cluster.marks if seen > cluster.began + 10)
    print("Oldest checkedThrough: %.1f s. Gaps that name other rules: %d" % (oldest, len(others)))
    sys.exit(1 if others or oldest > 10 else 0)
