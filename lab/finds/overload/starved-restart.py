"""turn-2: monitors that restart in an overload stay at "catching up" long after the load has ended.

It needs 3 cores and three minutes. Five monitors share two of them.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import say
from harness.setups.overload import LoadedCluster, rules

RULES = rules("reference").replace("within 5 steps or 30s", "within 5 steps")
LOAD = "--rate 4000 --ramp 8 --seconds 85 --burst 25 --burst-start 20 --burst-seconds 55 --bug-rate 0.02"

with LoadedCluster(2, heap="384m") as c:
    c.up()
    c.sim(LOAD, RULES)
    struck = []

    def strike(how):
        struck.append(c.leader())
        how(struck[-1])

    steps = [
        (38, lambda: strike(c.kill)),
        (45, lambda: c.start([struck[-1]])),
        (58, lambda: strike(c.pause)),
        (64, lambda: c.resume(struck[-1])),
        (72, lambda: strike(c.kill)),
        (78, lambda: c.start([struck[-1]])),
    ]
    c.follow(lambda: time.time() > c.began + 145, steps)
    answers = [c.http(monitor, "status", timeout=5)[1] for monitor in c.monitors]
    behind = [it for it in answers if it.get("problem") or it.get("error")]
    say(f"{len(behind)} monitors take no part, a minute after the load has ended")
sys.exit(1 if behind else 0)
