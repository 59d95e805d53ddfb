#!/usr/bin/env python3
"""A monitor starts with an empty folder on a disk that has 1 MB free.

It must say why it waits, and join once there is room. This needs root. CONTROL=1 leaves it room.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "history"))
from rig import CONTROL, Cluster, say, sh

with Cluster(network=True) as c:
    c.start(*c.members)
    c.await_ready()
    c.kill(4)
    c.own_disk(4, "900m" if CONTROL else "1m")
    c.start(4)
    time.sleep(20)
    code, log = c.monitors[4].poll(), (c.folder / "monitor-4.log").read_text()
    say("its exit code is", code, "and it last said:", log.splitlines()[-1])
    if code is not None or not (CONTROL or "is full" in log):
        sys.exit(1)
    sh(f"mount -o remount,size=900m {c.data(4)}")
    c.await_ready()
    say("it has joined")
