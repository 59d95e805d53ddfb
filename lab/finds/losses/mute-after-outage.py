#!/usr/bin/env python3
"""
JVMs start in an outage, after which two monitors of five stay frozen, as dead machines do.
Each must join before the outage's gap ends, or a kill would leave no trace of it.
CONTROL=1 kills those two monitors instead.
"""

import sys

sys.dont_write_bytecode = True
import signal
import time

from harness.script import CONTROL, instant
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    time.sleep(3)
    frozen = [3, 4]
    for index in frozen:
        rig.monitors[index].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    rig.monitors[0].send_signal(signal.SIGSTOP)
    apps = [rig.app(f"shop-{number}", 1000 * number) for number in range(1, 5)]
    time.sleep(25)
    rig.monitors[0].send_signal(signal.SIGCONT)
    time.sleep(15)
    rig.stop(frozen, signal.SIGKILL)
    rig.require_ready()
    rig.show_gaps()
    gaps = rig.listed("gaps")
ends = [instant(gap["to"]) for gap in gaps if gap.get("beforeJoining")]
joins = [instant(gap["to"]) for gap in gaps if gap["reason"].endswith("it reached a monitor")]
if not ends or len(joins) < len(apps):
    sys.exit(print("there was no outage, or not all have joined, so the run shows nothing") or 2)
late = sum(at > max(ends) + 0.5 for at in joins)
print(f"{late} of {len(apps)} JVMs were still unheard after the outage's gap")
sys.exit(int(late > 0))
