#!/usr/bin/env python3
"""With two monitors down, a live one is removed. CONTROL=1 removes one of the two that are down."""

import sys

sys.dont_write_bytecode = True
import signal
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.stop([3, 4], signal.SIGKILL)
    time.sleep(3)
    rig.require_ready()
    rig.run("monitors", "remove", rig.address(4 if CONTROL else 2))
    time.sleep(25)
    rig.show_problems()
    serves = rig.run("reports").returncode == 0
    if not serves:
        rig.run("monitors", "add", rig.address(2))
        say("one of the two returns, so that four of the five run")
        rig.start([3])
        rig.await_ready([0, 1, 3], limit=45)
        rig.show_problems()
print(
    "the cluster serves reports"
    if serves
    else "the command was accepted, and the cluster has stopped"
)
sys.exit(0 if serves else 1)
