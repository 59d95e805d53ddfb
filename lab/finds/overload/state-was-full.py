"""stress-1: once `--state-size` has been reached, a late pass or a partition that is taken over gets no memory, and then the monitors crash.

It needs 6 cores and about four minutes. CONTROL=1 leaves the burst out, so the limit is never reached.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, instant, say
from harness.setups.overload import LoadedCluster, rules

REMEMBERING = """
rule remember-%d {
  when Claim sends Payout(shipment: r) where r < 0
  must not be preceded by Gateway sends Poll(reading: r) or Truck sends Position(reading: r) or Dock sends Ping(reading: r) within 20s
}
"""
KILL_AT, END = 75, 165

with LoadedCluster(4, heap="256m", options=["--state-size", "16m"]) as cluster:
    cluster.up()
    burst = "" if CONTROL else " --burst 4 --burst-start 10 --burst-seconds 30"
    sim = cluster.sim(
        "--rate 40000 --ramp 5 --seconds %d --bug-rate 0.005" % END + burst,
        rules("paid-release") + "".join(REMEMBERING % number for number in range(150)),
    )
    cluster.follow(lambda: time.time() > cluster.began + KILL_AT)
    if cluster.exited():
        say(*(cluster.log_of(monitor).splitlines()[-1] for monitor in cluster.exited()))
        print("Monitors that exited before the kill: %d" % len(cluster.exited()))
        sys.exit(1)
    if not CONTROL and not any("room" in gap["reason"] for gap in list(cluster.gaps.values())):
        give_up("the burst did not fill the state")
    cluster.kill(4)
    cluster.follow(lambda: sim.poll() is not None or len(cluster.exited()) >= 2)
    cluster.reasons()
    ends = [
        instant(gap["to"]) - cluster.began
        for gap in list(cluster.gaps.values())
        if "no room" in gap["reason"]
    ]
    lasting = max([KILL_AT] + ends) - KILL_AT
    crashed = [
        monitor for monitor in cluster.exited() if "OutOfMemoryError" in cluster.log_of(monitor)
    ]
    say(cluster.line())
    print(
        "Seconds of 'no room' gaps after the kill: %.0f. Monitors that ran out of memory: %d"
        % (lasting, len(crashed))
    )
    sys.exit(1 if lasting > 20 or crashed else 0)
