#!/usr/bin/env python3
"""
Promise (the brief): every violation is reported or lies under a gap. docs/recovery.md: after a
restore each running JVM joins as a new node, and "the time until then is a gap".

A JVM with a `spool` folder starts after the backup and is cut off. The cluster is restored. The JVM
breaks a rule ten times and exits. The network heals while its agent's process still tries, and the
JVM is restarted with the same folder. Each violation needs a report or a gap.

CONTROL=1 heals the network only once that process has given up. The script needs root.
"""

import sys

sys.dont_write_bytecode = True
import time

from chores import CutRig
from harness.script import CONTROL, say
from harness.setups.upkeep import PAID

with CutRig() as rig:
    rig.begin(PAID)
    rig.back_up(0)
    app = rig.joined("shop", 1)
    rig.cut_agents_off(True)
    rig.lose_all_disks()
    rig.restore(0)
    rig.break_rule(app)
    app.exit()
    time.sleep(20 if CONTROL else 0)
    rig.cut_agents_off(False)
    time.sleep(0 if CONTROL else 20)
    say("its warnings:", app.warnings())
    rig.restart_and_judge()
