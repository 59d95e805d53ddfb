#!/usr/bin/env python3
"""`down` on a folder that was renamed while its cluster ran. CONTROL=1 does not rename it."""

import sys

sys.dont_write_bytecode = True
import time

from local import command, kill, up
from harness.script import CONTROL
from harness.setups.upkeep import Rig

with Rig() as rig:
    folder = rig.work / "cluster"
    ids = up(rig, folder, 1)
    running = True
    try:
        if not rig.get(0, "ready"):
            sys.exit(print("the cluster did not start") or 2)
        if not CONTROL:
            folder = folder.rename(rig.work / "renamed")
        code = command(rig, "down", "--dir", folder)
        time.sleep(3)
        running = bool(rig.get(0, "status"))
    finally:
        kill(ids if running else [])
print(f"`down` exited {code}, and {int(running)} of 1 monitors ran on")
sys.exit(1 if running and code == 0 else 0)
