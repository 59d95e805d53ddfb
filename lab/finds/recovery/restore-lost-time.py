#!/usr/bin/env python3
"""A node that ran between the backup and the restore. CONTROL=1 starts it before the backup."""

import sys

sys.dont_write_bytecode = True
import time

from harness.script import CONTROL
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    if not CONTROL:
        earlier = rig.app("shop", 1000)
        time.sleep(4)
        earlier.exit()
    app = rig.app("shop", 2000) if CONTROL else None
    time.sleep(4)
    rig.back_up()
    app = app or rig.app("shop", 2000)
    time.sleep(20)
    app.exit()
    time.sleep(5)
    rig.check(app)
    rig.lose_all_disks()
    rig.restore()
    time.sleep(20)
    rig.run("status")
    rig.show_gaps()
    result = rig.check(app)
print(
    f"{result['silent']} of {result['violations']} violations before checkedThrough have no report and no gap"
)
sys.exit(1 if result["silent"] else 0)
