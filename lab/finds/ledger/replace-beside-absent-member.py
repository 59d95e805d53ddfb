#!/usr/bin/env python3
"""
A member is added to a lone monitor, and never starts. The lone monitor is then replaced, which must
come to an end. CONTROL=1 adds no member.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.script import CONTROL, wait_for
from harness.setups.upkeep import PAID, Rig


def voters(rig):
    return {it["name"] for it in (rig.status() or {}).get("monitors", []) if it["voter"]}


with Rig() as rig:
    rig.members = [0]
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.app("shop", 1000)
    time.sleep(8)
    if not CONTROL:
        rig.run("monitors", "add", rig.address(1))
    rig.run("monitors", "replace", rig.address(0), rig.address(2))
    rig.members, began = [0, 2], time.time()
    rig.start([2])
    done = wait_for(lambda: voters(rig) == {rig.address(2)}, 100)
    took = time.time() - began
    rig.run("status")
print(f"the successor has {'the' if done else 'no'} vote after {took:.0f} s")
sys.exit(0 if done else 1)
