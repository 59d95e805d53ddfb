#!/usr/bin/env python3
"""
Promise (the brief): every violation is reported or lies under a gap. docs/losses.md: after a
restore, an agent declares the time lost "for each spool from before it".

`causeline spool` watches a host's folder, and has once ended a killed node. A JVM starts after the
backup and is cut off. The cluster is restored. The JVM breaks a rule ten times and is killed. The
network heals, and 15 s later it is restarted. Each violation needs a report or a gap.

CONTROL=1 runs no `causeline spool`. The script needs root.
"""

import sys

sys.dont_write_bytecode = True
import signal
import time

from chores import CutRig
from harness.processes import launch
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.upkeep import PAID

with CutRig() as rig:
    rig.begin(PAID)
    log = rig.file("spool.out", "")
    if not CONTROL:
        earlier = rig.joined("earlier", 2)
        rig.processes.append(launch(rig.admin_command("spool", rig.spool), log))
        earlier.signal(signal.SIGKILL)
        if not wait_for(lambda: rig.status()["nodes"][0]["state"] == "gone", 120):
            give_up("`causeline spool` did not end a killed node")
    rig.back_up(0)
    app = rig.joined("shop", 1)
    rig.cut_agents_off(True)
    rig.lose_all_disks()
    rig.restore(0)
    rig.break_rule(app)
    app.signal(signal.SIGKILL)
    rig.cut_agents_off(False)
    time.sleep(15)
    say(log.read_text())
    rig.restart_and_judge()
