#!/usr/bin/env python3
"""
All disks are lost. The operator puts a backup on every monitor, sees the cluster wait, finds a newer
backup, and puts that in its place. That is still a restore: a reader of the feed must get every later
report, and a JVM that ran on must be checked. CONTROL=1 takes the newer backup at once.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import time

from harness.feeds import feed, fetch
from harness.script import CONTROL, say, wait_for
from harness.setups.upkeep import PAID, Rig


def put_back(name):
    for index in rig.members:
        shutil.rmtree(rig.data(index) / "ledger", ignore_errors=True)
        shutil.copytree(rig.work / name, rig.data(index) / "ledger")
    rig.start()
    wait_for(lambda: all(rig.get(index, "status") for index in rig.members), 60)
    say("the", name, "backup is on every monitor")


with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    for name in "older", "newer":
        rig.back_up(rig.members[-1])
        (rig.work / "backup").rename(rig.work / name)
    rig.apply(PAID + "# An edit that the backups lack.\n")
    ran_on = rig.app("ran-on", 1000)
    time.sleep(15)
    place, lineage = max(feed(rig, 0)), rig.status()["lineage"]
    rig.lose_all_disks()
    if not CONTROL:
        put_back("older")
        time.sleep(5)
        rig.show_problems()
        rig.stop()
    put_back("newer")
    if rig.await_ready(limit=25):
        say("the cluster went on by itself")
    else:
        rig.recover()
        rig.require_ready()
    restored = time.time()
    later = rig.app("later", 5000)
    time.sleep(30)
    stored = {item["id"] for kind, item in feed(rig, 0).values() if kind == "report"}
    page = fetch(rig, 0, f"changes?after={place}&lineage={lineage}&limit=500")
    missed = stored - {one["report"]["id"] for one in page["changes"] if "report" in one}
    results = [rig.check(app, after=restored + 10) for app in (ran_on, later)]
    rig.show_gaps()
    say(ran_on.warnings())
    noticed = rig.status()["lineage"] != lineage
print("the restore", "began a new lineage;" if noticed else "passed for a restart;", end=" ")
print(f"a reader that resumed missed {len(missed)} of {len(stored)} reports")
wrong = any(one["false"] or one["silent"] or not one["reported"] for one in results)
sys.exit(0 if noticed and not missed and not wrong else 1)
