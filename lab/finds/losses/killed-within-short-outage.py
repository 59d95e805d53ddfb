#!/usr/bin/env python3
"""
A JVM starts, breaks the rule and is killed together with its agent, all while the only monitor is down for
under 10 s. CONTROL=1 lets it exit, so that its agent outwaits the outage.
"""

import sys

sys.dont_write_bytecode = True
import os
import signal
import time

os.environ["MONITORS"] = "1"
from harness.script import CONTROL
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    time.sleep(3)
    with rig.short_outage():
        app = rig.app("shop", 1000)
        if CONTROL:
            app.exit()
        else:
            app.signal(signal.SIGKILL)
    time.sleep(15)
    rig.show_gaps()
    if not CONTROL and rig.status()["nodes"]:
        sys.exit(print("the JVM has reached a monitor, so the run shows nothing") or 2)
    result = rig.check(app)
print(f"{result['silent']} of {result['violations']} violations have no report and no gap")
sys.exit(1 if result["silent"] else 0 if result["violations"] else 2)
