#!/usr/bin/env python3
"""
All five monitors die. Three return with their disks, one stays away, and one returns on a volume
with another cluster's data, which "counts as down" (docs/recovery.md). `monitors recover` without
those two must work. CONTROL=1 leaves the stranger stopped. RELEASE=0.8.0 runs that release.
"""

import os
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say, wait_for
from harness.setups.upkeep import Rig

INTACT = [2, 3, 4]

with Rig() as rig:
    if "RELEASE" in os.environ:
        rig.use_release(os.environ["RELEASE"])
    rig.start()
    rig.require_ready()
    rig.stop(how=signal.SIGKILL)
    shutil.move(rig.data(0), rig.work / "other")
    for monitor in range(1, 5):
        shutil.rmtree(rig.data(monitor))
    rig.start()
    rig.require_ready()
    rig.stop(how=signal.SIGKILL)
    shutil.rmtree(rig.data(0))
    shutil.move(rig.work / "other", rig.data(0))
    rig.start(INTACT if CONTROL else [0, *INTACT])
    wait_for(lambda: all(rig.get(monitor, "status") for monitor in rig.monitors), 60)
    time.sleep(8)
    say("monitor 2 says:", rig.get(2, "status").get("problem"))
    for _ in range(3):
        done = rig.administer(
            "monitors", "recover", "--without", rig.addresses([0, 1]), only=INTACT
        )
        say(done.returncode, done.text)
        if done.returncode == 0:
            break
        time.sleep(3)
    serves = rig.await_ready(INTACT, 40 if done.returncode == 0 else 5)
print("the cluster serves" if serves else "the cluster does not recover")
sys.exit(0 if serves else 1)
