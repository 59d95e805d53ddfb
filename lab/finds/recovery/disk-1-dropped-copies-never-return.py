#!/usr/bin/env python3
"""
Promise (docs/monitors.md, The archive): each slice is kept by three monitors, and those that have
too few copies are copied. `status` warns while a monitor is fetching its archive.

Another program's file leaves 250 MB free on one monitor's disk for 15 s, which is far above
the reserve. That happens to three monitors, one at a time, each once the cluster is steady again.
No monitor stops. Releases then break the rule for acks from before. Each must be reported.

CONTROL=1 leaves 400 MB free.
"""

import sys
import time

from disks import filled, small_disks
from harness.network import own_namespaces
from harness.script import CONTROL
from quay_on_disks import SEARCHED_IN_MEMORY, QuayRig

own_namespaces(["--mount"])
with QuayRig(5, "8g") as rig, small_disks(700, *map(rig.data, range(3))):
    rig.begin()
    began = time.time()
    time.sleep(10)
    ended = time.time()
    time.sleep(10)
    for monitor in range(3):
        rig.show_archives()
        with filled(rig.data(monitor), 400 if CONTROL else 250):
            rig.quay.tell("notes 150")  # An archive looks at its disk once in 8 MB.
            time.sleep(15)
            rig.quay.tell("notes 0")
        time.sleep(15)
        rig.require_steady()
    time.sleep(max(0, ended + SEARCHED_IN_MEMORY - time.time()))
    keys = rig.acks(began, ended - 3)
    rig.show_archives()
    reported = rig.release(keys)
print(f"{reported} of {len(keys)} violations were reported")
sys.exit(0 if reported == len(keys) else 1)
