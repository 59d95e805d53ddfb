#!/usr/bin/env python3
"""`monitors replace` names a successor that never starts, so that one is replaced in its turn.

CONTROL=1 names the right successor at once.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.stop([0])
    steps = [(0, 6)] if CONTROL else [(0, 5), (5, 6)]
    codes = [rig.run("monitors", "replace", *map(rig.address, step)).returncode for step in steps]
    if any(codes):
        sys.exit(print("a command was refused, so nothing was promised") or 0)
    rig.members = [1, 2, 3, 4, 6]
    rig.start([6])
    rig.require_ready()
    time.sleep(15)
    status = rig.run("status").text
    roles = [line.split() for line in status.splitlines() if line.startswith("  127.")]
    voting = [row[0] for row in roles if {"voter", "leader"} & set(row)]
    say("voters:", voting)
    live = sum(rig.address(index) in voting for index in rig.members)
print(f"{live} of the five votes are with running monitors")
sys.exit(0 if live == 5 else 1)
