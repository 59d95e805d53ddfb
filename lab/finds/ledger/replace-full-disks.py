#!/usr/bin/env python3
"""
The monitors' disks are nearly full, so each is replaced by one with room. That must come to an end.
CONTROL=1 fills no disk. RESTART=1 restarts the old ones first. MONITORS says how many there are.
Each old disk is a tmpfs in a mount namespace of the script's own.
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

from harness.script import CONTROL, say, wait_for
from harness.setups.upkeep import PAID, Rig


def voters(rig):
    return {it["name"] for it in (rig.status() or {}).get("monitors", []) if it["voter"]}


with Rig() as rig:
    old = rig.members
    new = [5 + index for index in old]
    try:
        for folder in map(rig.data, old):
            folder.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", folder], check=True)
        rig.start()
        rig.require_ready()
        rig.apply(PAID)
        rig.app("shop", 1000)
        time.sleep(8)
        for folder in [] if CONTROL else map(rig.data, old):
            size = shutil.disk_usage(folder).free - (70 << 20)
            subprocess.run(["fallocate", "-l", str(size), folder / "ballast"], check=True)
        if os.environ.get("RESTART") == "1":
            rig.stop()
            rig.start()
            rig.require_ready()
        time.sleep(100)  # Their last checkpoints count as current for 90 s.
        for one, other in zip(old, new):
            rig.run("monitors", "replace", rig.address(one), rig.address(other))
        rig.start(new, cluster=old + new)
        rig.members, began = old + new, time.time()
        done = wait_for(lambda: voters(rig) == set(map(rig.address, new)), 100)
        waiting = set(map(rig.address, new)) - voters(rig)
        took = time.time() - began
        rig.run("status")
        if not done:
            rig.stop(old)
            time.sleep(20)
            say("20 s after the old ones were stopped, as the manual advises:")
            rig.show_problems()
    finally:
        rig.stop(how=signal.SIGKILL)
        for index in old:
            subprocess.run(["umount", "-l", rig.data(index)], check=False)
print(f"{len(waiting)} of {len(new)} successors have no vote after {took:.0f} s")
sys.exit(0 if done else 1)
