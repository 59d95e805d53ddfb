#!/usr/bin/env python3
"""
A monitor without a vote runs on through a restore, and the rules had changed since the backup.
CONTROL=1 leaves the rules alone.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import signal
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    voters = [0, 1, 2, 3, 4]
    rig.members = [*voters, 5]
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.back_up()
    if not CONTROL:
        rig.apply(PAID + "# A comment is the only change.\n")
        say("changed the rule file")
    time.sleep(2)
    rig.stop(voters, signal.SIGKILL)
    for index in voters:
        shutil.rmtree(rig.data(index))
    shutil.copytree(rig.work / "backup", rig.data(4) / "ledger")
    rig.start(voters)
    rig.recover()
    rig.require_ready()
    say("restored")
    time.sleep(5)
    app = rig.app("shop", 1000)
    time.sleep(40)
    rig.run("status")
    rig.show_gaps()
    result = rig.check(app, after=app.flows()[0][2] + 10)
print(
    f"{result['reported']} of {result['violations']} violations of a JVM that started after the restore are reported"
)
sys.exit(0 if result["reported"] == result["violations"] > 0 else 1)
