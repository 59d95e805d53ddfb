#!/usr/bin/env python3
"""
Something else fills the disks to 8 MB while the monitors are down. CONTROL=1 does so while they run.
Each disk is a tmpfs in a mount namespace of the script's own.
"""

import os
import sys

sys.dont_write_bytecode = True
if os.environ.get("INSIDE") != "1":
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})

import shutil
import signal
import subprocess
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    try:
        for index in rig.members:
            rig.data(index).mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=260m", "none", rig.data(index)], check=True
            )
        rig.start()
        rig.require_ready()
        rig.apply(PAID)
        app = rig.app("shop", 1000)
        time.sleep(5)
        app.exit()
        time.sleep(3)
        if not CONTROL:
            rig.stop()
        for folder in map(rig.data, rig.members):
            size = shutil.disk_usage(folder).free - (8 << 20)
            subprocess.run(["fallocate", "-l", str(size), folder / "ballast"], check=True)
        if not CONTROL:
            rig.start()
        time.sleep(10)
        rig.await_ready(limit=40)
        ended = [index for index, process in rig.monitors.items() if process.poll() is not None]
        say(
            "spare files left:",
            sum((rig.data(index) / "ledger/spare").exists() for index in rig.members),
        )
        say("the log of monitor 0 ends:", rig.log_of(0).splitlines()[-1])
        deleted = rig.run("reports", "delete", "--all").returncode == 0
    finally:
        rig.stop(how=signal.SIGKILL)
        for index in rig.members:
            subprocess.run(["umount", "-l", rig.data(index)], check=False)
print(
    f"{len(ended)} of {len(rig.members)} monitors could not start, and `reports delete` {'works' if deleted else 'fails'}"
)
sys.exit(0 if deleted and not ended else 1)
