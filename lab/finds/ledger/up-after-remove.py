#!/usr/bin/env python3
"""`down` and `up` after `monitors remove`. CONTROL=1 removes no monitor."""

import sys

sys.dont_write_bytecode = True
import time

from local import command, up
from harness.script import CONTROL
from harness.setups.upkeep import Rig

with Rig() as rig:
    folder = rig.work / "cluster"
    try:
        up(rig, folder, 3)
        rig.require_ready([0, 1, 2])
        if not CONTROL:
            command(rig, "monitors", "remove", rig.address(2), "--dir", folder)
            time.sleep(5)
        command(rig, "down", "--dir", folder)
        began = time.time()
        code = command(rig, "up", "--dir", folder)
        took = time.time() - began
        rig.require_ready([0, 1])
    finally:
        command(rig, "down", "--dir", folder)
print(f"`up` exited {code} after {took:.0f} s, with every member ready")
sys.exit(1 if code else 0)
