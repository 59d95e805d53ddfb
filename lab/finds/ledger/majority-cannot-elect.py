#!/usr/bin/env python3
"""One monitor is paused while two others are restarted in turn. The last two die, and 5 s later it resumes.

Three monitors run, are connected and have intact disks, so they must go on.
CONTROL=1 leaves out the restarts.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say, wait_for
from harness.setups.faults import FaultyCluster

with FaultyCluster() as c:
    c.start(c.members)
    c.await_ready(path="steady")
    c.pause(0)
    for i in () if CONTROL else (1, 2):
        c.kill(i)
        c.start([i])
        c.await_ready([1, 2, 3, 4], "steady")
        say("monitor", i, "was restarted, and is steady")
    time.sleep(5)
    c.kill(3, 4)
    time.sleep(5)  # A leader that has survived steps down in this time.
    c.resume(0)
    began = time.time()
    back = wait_for(lambda: all(c.call(i, "ready")[0] == 200 for i in (0, 1, 2)), 60, 0.2)
    for i in (0, 1, 2):
        say("monitor", i, "says:", c.call(i, "status")[1].get("problem"))
    print(
        f"the three connected monitors {'went on after' if back else 'still had no leader after'} {time.time() - began:.0f} s"
    )
    sys.exit(0 if back else 1)
