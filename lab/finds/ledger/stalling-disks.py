#!/usr/bin/env python3
"""All five disks stall for 2.5 s in every 3.5 s. Each violation must have a report or a gap within 10 s.

It needs root and loop devices. CONTROL=1 stalls nothing.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.network import own_namespaces
from harness.processes import sh
from harness.script import CONTROL, instant, say
from harness.setups.faults import FaultyCluster
from stalls import mount_disks, stall_disks

own_namespaces()
sh("ip link set lo up")
with FaultyCluster(heap="512m -XX:TieredStopAtLevel=1") as c:
    mount_disks(c)
    c.start(c.members)
    c.await_ready()
    sim = c.sim("--rate", 1000, "--nodes", 4, "--seconds", 40, "--bug-rate", 0.05)
    c.await_load()
    time.sleep(8)
    c.await_ready(path="steady")
    for _ in range(0 if CONTROL else 7):
        stall_disks(c)
        status = c.call(0, "status")[1]
        age = time.time() - instant(status["checkedThrough"])
        say(f"checkedThrough is {age:.1f} s old;", status.get("problem", "no problem"))
    sim.wait()
    verdict = c.verify()
    print({name: verdict.get(name) for name in ("violations", "late", "delayMaxMs", "missed")})
    sys.exit(2 if "late" not in verdict else 1 if verdict["late"] or verdict["missed"] else 0)
