#!/usr/bin/env python3
"""A node that joined after the backup, and still runs at the restore. CONTROL=1 starts it before the backup."""

import sys

sys.dont_write_bytecode = True
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    app = rig.app("shop", 1000) if CONTROL else None
    time.sleep(3)
    rig.back_up()
    app = app or rig.app("shop", 1000)
    time.sleep(10)
    rig.check(app)
    rig.lose_all_disks()
    rig.restore()
    restored = time.time()
    time.sleep(45)
    rig.run("status")
    rig.show_gaps()
    say("the agent said:", app.warnings())
    result = rig.check(app, after=restored)
print(
    f"{result['silent']} of {result['violations']} violations after the restore have no report and no gap"
)
sys.exit(1 if result["silent"] or not result["violations"] else 0)
