#!/usr/bin/env python3
"""
Five monitors keep two copies of each slice. Two of them start again with no ledger, on disks that
have room for it only once their archives have dropped their oldest slices. The other three have
room, so every flow that had a story must still have it.

CONTROL=1 leaves the two room. It needs root, 2 GB of memory for the disks, and about seven minutes.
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

SHORT = [0, 1]

own_namespaces(["--mount"])
with Rig() as rig, small_disks(1000, *map(rig.data, SHORT)):
    rig.options = ["--log-size", "32m", "--archive-copies", "2"]
    rig.class_path = javac(rig.libraries, rig.work / "classes", FINDS / "operations/Hoard.java")
    rig.start()
    rig.require_ready()
    rig.apply(RULES + PAID.replace("3s", "1h"))
    shop = rig.app("shop", 1000)
    app = App("hoard", [*rig.java("hoard", ""), "Hoard"], rig.work / "hoard.out")
    rig.programs.append(app)
    app.wait_for("READY")
    time.sleep(12)
    keys = [key for key, _, _ in shop.flows()[-30:]]
    shop.exit()
    feed(app, "spill", 0.1, lambda: (rig.get(2, "retention") or {}).get("reportBytes", 0) >> 26)
    feed(app, "carry", 0.02, lambda: min(megabytes(rig, "archive/*")) >= 110)
    app.exit()
    time.sleep(5)
    rig.stop()  # A restart writes the database out.
    rig.start()
    rig.require_ready()
    time.sleep(5)
    known = [key for key in keys if has_story(rig, key)]
    if len(known) < 25:
        give_up("the flows had no stories")
    rig.stop(SHORT)
    before = megabytes(rig, "archive/*")
    for folder in map(rig.data, SHORT):
        shutil.rmtree(folder / "ledger")
        size = (shutil.disk_usage(folder).used >> 20) + (600 if CONTROL else 50)
        execute("mount", "-o", f"remount,size={size}m", folder)
    rig.founds = False
    rig.start(SHORT)
    least = list(before)

    def are_back():
        least[:] = map(min, least, megabytes(rig, "archive/*"))
        return all(rig.get(monitor, "ready") for monitor in SHORT)

    if not wait_for(are_back, 200):
        give_up("the two did not return")
    say("the archives had", before, "MB, at their smallest", least)
    if not CONTROL and any(least[it] >= before[it] for it in SHORT):
        give_up("an archive did not have to make room")
    time.sleep(20)
    kept = [key for key in known if has_story(rig, key)]
    say("they now have", megabytes(rig, "archive/*"))
    rig.stop()
print(f"flows with a story: {len(known)} before, and {len(kept)} after")
sys.exit(0 if kept == known else 1)
