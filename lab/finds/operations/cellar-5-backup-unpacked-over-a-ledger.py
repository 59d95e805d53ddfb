#!/usr/bin/env python3
"""
A backup of one monitor's ledger/ is unpacked over that folder, as tar, cp and rsync do. The monitor
must catch up, and then serve every acknowledged report.
With the argument "all", the same is done on every monitor. Each lost report must then have a gap.
CONTROL=1 removes the folder first.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import time

from harness.script import CONTROL, give_up, say
from harness.setups.upkeep import PAID, Rig

EVERYWHERE = sys.argv[1:] == ["all"]


def restart(monitor, meanwhile=lambda monitor: None):
    rig.stop([monitor])
    meanwhile(monitor)
    rig.start([monitor])
    rig.require_ready()


def back_up(monitor):
    shutil.copytree(rig.data(monitor) / "ledger", rig.work / f"backup-{monitor}")


def put_back(monitor):
    ledger = rig.data(monitor) / "ledger"
    if CONTROL:
        shutil.rmtree(ledger)
    shutil.copytree(rig.work / f"backup-{monitor}", ledger, dirs_exist_ok=True)


with Rig() as rig:
    chosen = rig.members if EVERYWHERE else [0]
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    app = rig.app("shop", 1000)
    time.sleep(10)
    for monitor in chosen:
        restart(monitor, back_up)
    time.sleep(15)
    for monitor in chosen:
        restart(monitor)  # The database starts a new log, as it also does after 16 MB.
    time.sleep(10)
    acknowledged = [it["id"] for it in rig.listed("reports")]
    if not acknowledged:
        give_up("there is no report")
    rig.stop(chosen)
    for monitor in chosen:
        put_back(monitor)
    rig.start(chosen)
    if EVERYWHERE:
        rig.recover()
    rig.require_ready()
    time.sleep(15)
    lacking = [
        sum(rig.call(monitor, f"reports/{it}")[0] == 404 for it in acknowledged)
        for monitor in rig.members
    ]
    say(f"of {len(acknowledged)} acknowledged reports, the monitors deny", lacking)
    status = rig.get(0, "status")
    say("monitor 0 has the problem", status.get("problem"), "and warns", status.get("warning"))
    lost = rig.check(app)["silent"] if EVERYWHERE else sum(lacking)
sys.exit(1 if lost else 0)
