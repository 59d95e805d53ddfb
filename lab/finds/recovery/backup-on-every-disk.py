#!/usr/bin/env python3
"""
All disks are lost, and the operator puts the backup on every monitor. The cluster must not take that
for an ordinary restart. KEPT=1 replaces only the ledger folders. CONTROL=1 puts it on one monitor.
"""

import sys

sys.dont_write_bytecode = True
import os
import shutil
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    app = rig.app("shop", 1000)
    rig.back_up()
    time.sleep(6)
    lineage, reports = rig.status()["lineage"], len(rig.listed("reports"))
    rig.stop()
    for index in rig.members:
        shutil.rmtree(rig.data(index) / ("ledger" if os.environ.get("KEPT") else ""))
        if index == 4 or not CONTROL:
            shutil.copytree(rig.work / "backup", rig.data(index) / "ledger")
    rig.start()
    if rig.await_ready(limit=25):
        say("the cluster went on by itself; it had", reports, "reports")
    else:
        rig.show_problems()
        rig.recover()
        rig.require_ready()
    noticed = rig.status()["lineage"] != lineage
    time.sleep(15)
    result = rig.check(app)
print("the restore", "began a new lineage" if noticed else "passed for an ordinary restart")
sys.exit(0 if noticed and not result["false"] and not result["silent"] else 1)
