#!/usr/bin/env python3
"""
Two monitors are down while a JVM joins, and then the other three lose their disks. `status` says "Restore one of them",
and the operator puts a backup on one. No flow of the application breaks a rule.
WITHOUT=1 leaves the two other empty ones down, and runs `monitors recover --without` them.
CONTROL=1 follows the other advice of `status`, and runs `monitors recover` with no backup.
"""

import sys

sys.dont_write_bytecode = True
import os
import shutil
import signal
import time

from harness import pair
from harness.script import CONTROL, say, wait_for
from harness.setups.upkeep import Rig

WITHOUT = os.environ.get("WITHOUT") == "1" and not CONTROL


def has_false_link(report):
    """The bank's ack of one flow is shown as the cause of another flow's release."""
    ids = {event.get("fields", {}).get("id") for event in report["events"]}
    return len(ids - {None}) > 1


with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(pair.RULES)
    dock = pair.Jvm(rig, "dock", "dock", pair.DOCK)
    rig.back_up(0)
    rig.await_ready(path="steady")
    rig.stop([3, 4])
    pair.Jvm(rig, "bank", "bank", pair.DOCK + 1, pair.DOCK, 1000)
    time.sleep(15)
    if not dock.flows() or rig.listed("reports"):
        sys.exit(print("the application did not run correctly, so the run shows nothing") or 2)
    rig.stop(how=signal.SIGKILL)
    for index in (0, 1, 2):
        shutil.rmtree(rig.data(index))
    if WITHOUT:
        shutil.copytree(rig.work / "backup", rig.data(0) / "ledger")
        rig.start([0, 3, 4])
        rig.recover("--without", rig.addresses([1, 2]))
    else:
        rig.start()
        wait_for(lambda: "Restore one" in ((rig.status() or {}).get("problem") or ""), 60)
        say("status says:", rig.status()["problem"])
        if not CONTROL:
            rig.stop([0])
            shutil.rmtree(rig.data(0) / "ledger")
            shutil.copytree(rig.work / "backup", rig.data(0) / "ledger")
            rig.start([0])
        # A fix may make the cluster wait for the command.
        if CONTROL or not rig.await_ready(limit=40):
            rig.recover()
    rig.require_ready()
    say("the cluster goes on")
    time.sleep(40)
    false = pair.false_reports(rig, dock)
    rig.show_gaps()
    if false:
        rig.run("reports", false[0]["id"])
    held = sum(rule["counts"]["held"] for rule in rig.status()["rules"])
print(
    f"{len(false)} correct flows are reported, {sum(map(has_false_link, false))} with a false link"
)
sys.exit(1 if false else 0 if held else 2)
