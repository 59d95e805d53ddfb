#!/usr/bin/env python3
"""A monitor starts with an empty folder on a disk that has 1 MB free.

It must say why it waits, in its log and in `status`, and join once there is room. This needs root. CONTROL=1 leaves it room.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.processes import sh
from harness.script import CONTROL, say
from harness.setups.faults import FaultyCluster

with FaultyCluster(network=True) as c:
    c.start(c.members)
    c.await_ready()
    c.kill(4)
    c.own_disk(4, "900m" if CONTROL else "1m")
    c.start([4])
    time.sleep(20)
    code, log = c.monitors[4].poll(), (c.work / "monitor-4.log").read_text()
    say("its exit code is", code, "and it last said:", log.splitlines()[-1])
    status = c.administer("status").text
    say(status)
    if code is not None or not (CONTROL or ("is full" in log and "is full" in status)):
        sys.exit(1)
    sh(f"mount -o remount,size=900m {c.data(4)}")
    c.await_ready()
    say("it has joined")
