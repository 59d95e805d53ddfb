#!/usr/bin/env python3
"""
A JVM runs and is killed, with its agent, while the monitors are down. Another releases the same ids before and
after the outage, which are races within the rule's window. CONTROL=1 keeps the monitors up.
"""

import sys

sys.dont_write_bytecode = True
import signal
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import Rig

RULE = """rule once {
  when Dock sends Release(id: s)
  must not be concurrent with Dock sends Label(id: s) within 2m
}
"""

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(RULE)
    before = rig.app("before", 1000)
    time.sleep(3)
    before.exit()
    time.sleep(3)
    if not CONTROL:
        rig.stop()
    unheard = [rig.app("unheard", first) for first in (1000, 5000)]
    time.sleep(12)
    for app in unheard:
        app.signal(signal.SIGKILL)
    if not CONTROL:
        rig.start()
        rig.require_ready()
    time.sleep(3)
    after = rig.app("after", 5000)
    time.sleep(3)
    after.exit()
    time.sleep(12)
    rig.show_gaps()
    results = [rig.check(app, "once") for app in (before, after)]
    say("only every fourth flow is counted, though each is a race")
silent = sum(result["silent"] for result in results)
violations = sum(result["violations"] for result in results)
print(f"{silent} of {violations} races have no report and no gap")
sys.exit(1 if silent else 0 if violations else 2)
