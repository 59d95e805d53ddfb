#!/usr/bin/env python3
"""
Promise (CHANGELOG.md, 0.5.0): "Removing or replacing several monitors at once loses no records."
A running monitor may be stopped once its removal has returned (docs/recovery.md).

Five monitors run with `--archive-copies 1`. One of them is replaced with `monitors replace`, and is
stopped only once it has left and the cluster is steady. Nothing fails. Releases then break the rule
for acks from before the replacement. Each must be reported.

CONTROL=1 replaces no monitor.
"""

import sys

sys.dont_write_bytecode = True
import time

from quay import SEARCHED_IN_MEMORY, QuayRig
from harness.script import CONTROL, give_up, wait_for

with QuayRig(5, "8g") as rig:
    rig.options += ["--archive-copies", "1"]
    rig.begin()
    began = time.time()
    time.sleep(10)
    ended = time.time()
    if not CONTROL:
        rig.start([5])
        if rig.run("monitors", "replace", rig.address(0), rig.address(5)).returncode:
            give_up("the replacement was refused")
        rig.members = [1, 2, 3, 4, 5]
        names = lambda: [
            it["name"] for it in (rig.get(4, "status") or {"monitors": []})["monitors"]
        ]
        if not wait_for(lambda: sorted(names()) == sorted(map(rig.address, rig.members)), 120):
            give_up("the replacement did not end")
        rig.require_steady()
        rig.stop([0])
    time.sleep(max(0, ended + SEARCHED_IN_MEMORY - time.time()))
    keys = rig.acks(began, ended - 3)
    rig.show_archives()
    reported = rig.release(keys)
print(f"{reported} of {len(keys)} violations were reported")
sys.exit(0 if reported == len(keys) else 1)
