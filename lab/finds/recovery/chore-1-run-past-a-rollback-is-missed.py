#!/usr/bin/env python3
"""
Promise (the brief): every violation is reported or lies under a gap.

A JVM with a `spool` folder starts after snapshots of the monitors' machines were taken. It is cut
off, and the monitors are put back from those snapshots. It breaks a rule ten times and is killed. The
network heals, and it is restarted with the same folder. Each violation needs a report or a gap.

CONTROL=1 restarts the monitors on their present folders. The script needs root.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import signal

from chores import CutRig
from harness.script import CONTROL
from harness.setups.upkeep import PAID

with CutRig() as rig:
    rig.begin(PAID)
    rig.stop()
    for monitor in rig.members:
        shutil.copytree(rig.data(monitor), rig.work / f"snapshot-{monitor}")
    rig.start()
    rig.require_ready()
    app = rig.joined("shop", 1)
    rig.cut_agents_off(True)
    rig.stop()
    for monitor in [] if CONTROL else rig.members:
        shutil.rmtree(rig.data(monitor))
        (rig.work / f"snapshot-{monitor}").rename(rig.data(monitor))
    rig.start()
    rig.require_ready()
    rig.break_rule(app)
    app.signal(signal.SIGKILL)
    app.process.wait()
    rig.cut_agents_off(False)
    rig.restart_and_judge()
