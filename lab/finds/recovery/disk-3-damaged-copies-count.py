#!/usr/bin/env python3
"""
Promise (docs/recovery.md): a monitor that returns with a damaged disk catches up, with no operator.
Each archived slice is kept by three monitors, so any two may then fail (docs/monitors.md).

One monitor is stopped, its archive's volumes are cut to nothing, as a power loss can leave files
that were never synced, and it is started again. Over a minute after the cluster is steady, two
others stop. Releases then break the rule for acks from before. Each must be reported.

CONTROL=1 deletes that monitor's whole archive instead, which loses more.
"""

import os
import shutil
import sys
import time

from harness.script import CONTROL
from quay_on_disks import SEARCHED_IN_MEMORY, QuayRig

with QuayRig(5, "8g") as rig:
    rig.begin()
    began = time.time()
    time.sleep(10)
    ended = time.time()
    time.sleep(15)
    rig.kill(0)
    if CONTROL:
        shutil.rmtree(rig.data(0) / "archive")
    for volume in rig.data(0).glob("archive/*.slices"):
        os.truncate(volume, 0)
    rig.start([0])
    rig.require_steady()
    time.sleep(max(0, ended + SEARCHED_IN_MEMORY - 12 - time.time()))
    rig.show_archives()
    rig.stop([1, 2])
    time.sleep(12)
    keys = rig.acks(began, ended - 3)
    reported = rig.release(keys)
print(f"{reported} of {len(keys)} violations were reported")
sys.exit(0 if reported == len(keys) else 1)
