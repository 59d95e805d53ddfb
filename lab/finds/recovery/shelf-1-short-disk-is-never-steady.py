#!/usr/bin/env python3
"""
Promise (docs/recovery.md, Changing the monitors): a replaced monitor waits until the others have
copied its archive, and stays longer only "while it has the only copy of an old slice and no other
disk has room for that".

Another program's file leaves 280 MB free on one of five monitors' disks, so its archive soon holds
nothing. The operator replaces another monitor, and then that one. Each must leave within 90 s.

CONTROL=1 leaves 400 MB free.
"""

import sys
import time

sys.dont_write_bytecode = True
from shelves import QuayRig, filled, replace, small_disks
from harness.network import own_namespaces
from harness.script import CONTROL, say

own_namespaces(["--mount"])
with QuayRig(5, "8g") as rig, small_disks(700, rig.data(0)):
    rig.begin()
    with filled(rig.data(0), 400 if CONTROL else 280):
        time.sleep(40)  # After 30 s a shortage counts as lasting.
        rig.show_archives()
        has_left = replace(rig, 4, 5, 90) and replace(rig, 0, 6, 90)
        say("steady:", *rig.call(1, "steady"))
        rig.run("status")
print("Both have left" if has_left else "A replaced monitor is still a member after 90 s")
sys.exit(0 if has_left else 1)
