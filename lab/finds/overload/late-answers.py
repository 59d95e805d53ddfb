"""K11: a violation has neither a report nor a gap after 10 s.

Five monitors on 2 cores are overloaded by a burst, and the leader is killed while it flags gaps, when checkedThrough is at its older end: over 8.1 s, or its recent median if that is less.
It needs 4 cores and three minutes. CONTROL=1 kills nobody.
"""

import statistics
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say
from harness.setups.overload import LoadedCluster

with LoadedCluster(2) as cluster:
    cluster.up()
    sim = cluster.sim(
        "--rate 10000 --ramp 10 --seconds 45 --burst 25 --burst-start 10 --burst-seconds 25 --bug-rate 0.02"
    )

    def behind():
        return cluster.marks[-1][2] - cluster.marks[-1][1] if cluster.marks else 0

    def at_its_worst():
        flags = any("behind" in gap["reason"] for gap in list(cluster.gaps.values()))
        recent = [
            now - through for seen, through, now in list(cluster.marks) if seen > time.time() - 3
        ]
        return behind() > 8.1 or (flags and recent and behind() > max(3, statistics.median(recent)))

    if not CONTROL:
        cluster.follow(
            lambda: (time.time() > cluster.began + 30 and at_its_worst()) or sim.poll() is not None
        )
        sim.poll() is None or give_up("the burst did not overload the monitors")
        cluster.kill(cluster.leader())
    cluster.follow(lambda: sim.poll() is not None)
    cluster.achieved().get("heldRate") or give_up("the simulator did not hold its rate")
    oldest = max(now - through for seen, through, now in cluster.marks if seen > cluster.began + 10)
    verdict = cluster.verify()
    say(
        {word: verdict[word] for word in ("violations", "missed", "false")}, *verdict["details"][:2]
    )
    print(
        "Oldest checkedThrough: %.1f s. Violations told after over 10 s: %d"
        % (oldest, verdict["late"])
    )
    sys.exit(1 if verdict["late"] else 0)
