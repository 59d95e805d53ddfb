#!/usr/bin/env python3
"""
Three monitors of 0.7.0 keep two copies of each slice. They hold 345 MB of reports, and their archives
have taken what they may of the disks. Each could make room for its copy of the database in turn, and
fetch its slices again. After the changelog's upgrade every flow that had a story must still have it.

CONTROL=1 has larger disks. It needs root, 4 GB of memory for the disks, and about six minutes.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import time

from disks import small_disks
from harness.java import javac
from harness.network import own_namespaces
from harness.processes import execute
from harness.script import CONTROL, FINDS, give_up, say, wait_for
from harness.setups.upkeep import PAID, App, Rig
from hoard import RULES, feed, has_story, megabytes

LEFT_BY_AN_ARCHIVE = 325  # Megabytes, on any disk of up to 1.9 GB.


def is_upgraded():
    least[:] = map(min, least, megabytes(rig, "archive/*"))
    return all(rig.get(monitor, "ready") for monitor in rig.members)


own_namespaces(["--mount"])
with Rig() as rig, small_disks(1600, *map(rig.data, range(3))):
    rig.members = [0, 1, 2]
    rig.options = ["--log-size", "32m", "--archive-copies", "2"]
    rig.class_path = javac(rig.libraries, rig.work / "classes", FINDS / "operations/Hoard.java")
    latest = rig.program
    rig.use_release("0.7.0")
    rig.start()
    rig.require_ready()
    rig.apply(RULES + PAID.replace("3s", "1h"))
    shop = rig.app("shop", 1000)
    app = App("hoard", [*rig.java("hoard", ""), "Hoard"], rig.work / "hoard.out")
    rig.programs.append(app)
    app.wait_for("READY")
    time.sleep(12)
    keys = [key for key, _, _ in shop.flows()[-40::4]]
    shop.exit()
    feed(
        app,
        "spill",
        0.1,
        lambda: (rig.get(0, "retention") or {}).get("reportBytes", 0) >= 345 << 20,
    )
    say("the reports are stored")
    feed(app, "carry", 0.02, lambda: min(megabytes(rig, "archive/*")) >= 110)
    app.exit()
    time.sleep(5)
    rig.stop()  # A restart drops the Raft logs, which would otherwise take seven minutes to go.
    rig.start()
    rig.require_ready()
    time.sleep(5)
    for folder in map(rig.data, rig.members):
        size = (shutil.disk_usage(folder).used >> 20) + LEFT_BY_AN_ARCHIVE + 300 * CONTROL
        execute("mount", "-o", f"remount,size={size}m", folder)
    known = [key for key in keys if has_story(rig, key)]
    if len(known) < 8:
        give_up("the flows had no stories before the upgrade")
    rig.stop()
    least = megabytes(rig, "archive/*")
    say(
        "megabytes of the databases:",
        megabytes(rig, "ledger/store-*/*.sst"),
        "and archives:",
        least,
    )
    rig.program = latest
    rig.start()
    if not wait_for(is_upgraded, 200):
        give_up("the upgraded cluster does not serve")
    say("the cluster serves; at their smallest the archives had", least)
    rig.await_ready(limit=60, path="steady")
    time.sleep(20)
    kept = [key for key in known if has_story(rig, key)]
    say("the archives have", megabytes(rig, "archive/*"), "; warning:", rig.status().get("warning"))
    rig.stop()
print(f"flows with a story: {len(known)} before the upgrade, and {len(kept)} after")
sys.exit(0 if kept == known else 1)
