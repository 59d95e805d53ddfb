#!/usr/bin/env python3
"""
Three monitors of 0.6.0 hold 400 MB of reports, and their archives have taken what they may of the
disks. After the changelog's upgrade the cluster must serve again, for which the archives could
make room. CONTROL=1 has larger disks. It needs 5 GB of memory for those.
"""

import sys

sys.dont_write_bytecode = True
sys.path += ["lab/finds/recovery"]
import contextlib
import shutil
import time
from pathlib import Path

from disks import small_disks
from harness.java import javac
from harness.network import own_namespaces
from harness.processes import execute
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.upkeep import App, Rig

RULES = """show a, b, c, d
rule archived { when Carrier sends Spill must not be preceded by Carrier sends Mop within 1h }
""" + "".join(
    f"rule spill-{it} {{ never Carrier sends Spill }}\n" for it in range(4)
)
LEFT_BY_AN_ARCHIVE = 325  # Megabytes, on any disk of up to 1.9 GB.


def megabytes(pattern):
    total = 0
    for file in rig.data(0).glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total >> 20


def feed(line, pause, is_enough):
    def once():
        for _ in range(20):
            app.tell(line)
            time.sleep(pause)
        return is_enough()

    if not wait_for(once, 600):
        give_up("the disks did not fill")


def stored_megabytes():
    return (rig.get(0, "retention") or {}).get("reportBytes", 0) >> 20


own_namespaces(["--mount"])
with Rig() as rig, small_disks(1600, *map(rig.data, range(3))):
    rig.members = [0, 1, 2]
    rig.options = ["--log-size", "32m"]
    rig.class_path = javac(
        rig.libraries, rig.work / "classes", Path(__file__).with_name("Hoard.java")
    )
    latest = rig.program
    rig.use_release("0.6.0")
    rig.start()
    rig.require_ready()
    rig.apply(RULES)
    app = App("hoard", [*rig.java("hoard", ""), "Hoard"], rig.work / "hoard.out")
    rig.programs.append(app)
    app.wait_for("READY")
    feed("spill", 0.12, lambda: stored_megabytes() >= 380)
    feed("carry", 0.02, lambda: megabytes("archive/*") >= 300)
    time.sleep(10)
    rig.stop()  # A restart drops the Raft logs, which would otherwise take seven minutes to go.
    rig.start()
    rig.require_ready()
    time.sleep(5)
    free = LEFT_BY_AN_ARCHIVE + (500 if CONTROL else 0)
    for folder in map(rig.data, rig.members):
        size = (shutil.disk_usage(folder).used >> 20) + free
        execute("mount", "-o", f"remount,size={size}m", folder)
    say(stored_megabytes(), "MB of reports;", rig.status().get("warning"))
    rig.stop()
    rig.program = latest
    rig.start()
    serves = bool(rig.await_ready(limit=240))
    rig.show_problems()
    say("the archive has", megabytes("archive/*"), "MB")
print("the upgraded cluster serves:", serves)
sys.exit(0 if serves else 1)
