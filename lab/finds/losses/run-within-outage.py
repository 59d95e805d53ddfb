#!/usr/bin/env python3
"""
A JVM with a spool folder starts and exits while the monitors are down, and its successor then joins.
CONTROL=1 lets the first JVM run on until the monitors are back.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    spool = f",spool={rig.work / 'spool'}"
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.stop()
    say("the monitors are down")
    app = rig.app("shop", 1000, spool)
    time.sleep(12)
    if not CONTROL:
        app.exit()
    rig.start()
    rig.require_ready()
    say("the monitors are back")
    time.sleep(12)
    rig.app("shop", 5000, spool)
    time.sleep(15)
    rig.show_gaps()
    result = rig.check(app)
print(
    f"{result['silent']} of {result['violations']} violations before checkedThrough have no report and no gap"
)
sys.exit(1 if result["silent"] else 0)
