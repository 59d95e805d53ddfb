#!/usr/bin/env python3
"""
A rule that release 0.1.0 stored is switched off and on after the upgrade. OLD_010 may name a built checkout of b2c270c.
CONTROL=1 runs the present release from the start.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.script import CONTROL, instant
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    present = rig.program, rig.home
    if not CONTROL:
        rig.use_release("0.1.0")
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.stop()
    rig.program, rig.home = present
    rig.start()
    rig.require_ready()
    rig.app("shop", 1000)
    time.sleep(20)
    before = {gap["id"] for gap in rig.listed("gaps")}
    checked = instant(rig.status()["checkedThrough"])
    rig.run("off", "rule", "paid")
    rig.run("on", "rule", "paid")
    time.sleep(6)
    rig.show_gaps()
    new = [instant(gap["from"]) for gap in rig.listed("gaps") if gap["id"] not in before]
if not new:
    sys.exit(print("the switch gave no gap, so the run shows nothing") or 2)
print(f"the new gaps reach {max(0, checked - min(new)):.0f} s behind what was checked")
sys.exit(1 if min(new) < checked - 5 else 0)
