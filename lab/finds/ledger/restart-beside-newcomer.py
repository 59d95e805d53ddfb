#!/usr/bin/env python3
"""
A monitor dies and is replaced. Just as its successor gets the vote, three others are killed and started
again with their disks. Each checkpoint is then still on some disk, so no partition may start empty.
It tries up to five times. CONTROL=1 kills them once the cluster is steady.
"""

import sys

sys.dont_write_bytecode = True
import signal
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import Rig

RULE = """rule noted {
  when Dock receives Skip(id: s)
  must be followed by Payment sends Ack(id: s) within 30s
}
"""


def votes(rig, asked, index):
    monitors = (rig.get(asked, "status") or {}).get("monitors", [])
    return any(it["voter"] and it["name"] == rig.address(index) for it in monitors)


with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(RULE)
    rig.app("shop", 1000)
    time.sleep(30)
    for new in range(5, 10):
        dead, *killed, survivor = rig.members
        rig.stop([dead], signal.SIGKILL)
        rig.run("monitors", "replace", rig.address(dead), rig.address(new))
        rig.members = [*killed, survivor, new]
        rig.start([new])
        deadline = time.time() + 60
        while not votes(rig, survivor, new) and time.time() < deadline:
            time.sleep(0.02)
        if CONTROL:
            rig.await_ready(path="steady")
        rig.stop(killed, signal.SIGKILL)
        rig.start(killed)
        rig.require_ready()
        rig.await_ready(path="steady")
        empty = [gap for gap in rig.listed("gaps") if "no monitor had kept" in gap["reason"]]
        say("started empty:", [gap.get("keyRanges") for gap in empty])
        if empty:
            break
print(f"{len(empty)} gaps say that no monitor had kept some keys' earlier events")
sys.exit(1 if empty else 0)
