#!/usr/bin/env python3
"""
Promise (docs/monitors.md, The archive): when a running monitor is removed or replaced, "the others
copy its slices before it leaves".

Six monitors run with `--archive-copies 1`. The one without a vote is replaced, and is stopped only
once it has left and the cluster is steady. Nothing fails. Releases then break the rule for acks
from before the replacement. Each must be reported.

CONTROL=1 replaces a voter.
"""

import sys
import time

sys.dont_write_bytecode = True
from shelves import SEARCHED_IN_MEMORY, QuayRig, replace
from harness.script import CONTROL, give_up

with QuayRig(6, "8g") as rig:
    rig.options += ["--archive-copies", "1"]
    rig.begin()
    began = time.time()
    time.sleep(10)
    ended = time.time()
    old = 0 if CONTROL else 5
    if not replace(rig, old, 6, 120):
        give_up("the replacement did not end")
    rig.require_steady()
    rig.stop([old])
    time.sleep(max(0, ended + SEARCHED_IN_MEMORY - time.time()))
    keys = rig.acks(began, ended - 3)
    rig.show_archives()
    reported = rig.release(keys)
print(f"{reported} of {len(keys)} violations were reported")
sys.exit(0 if reported == len(keys) else 1)
