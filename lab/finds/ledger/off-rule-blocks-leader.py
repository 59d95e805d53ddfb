#!/usr/bin/env python3
"""One rule is switched off, and later all disks stall for 2.5 s at a time. It needs root and a loop device.

The leader must go on with its duties. Lateness is only printed, since such disks cause some anyway.
CONTROL=1 switches nothing off.
"""

import collections
import sys
import time

sys.dont_write_bytecode = True
from harness.network import own_namespaces
from harness.processes import sh
from harness.script import CONTROL, instant, say
from harness.setups.faults import FaultyCluster
from stalls import mount_disks, stall_disks

OFF = "claim-paid"
own_namespaces()
sh("ip link set lo up")
with FaultyCluster(heap="512m -XX:TieredStopAtLevel=1") as c:
    mount_disks(c)
    c.start(c.members)
    c.await_ready()
    sim = c.sim("--rate", 1000, "--nodes", 4, "--seconds", 40, "--bug-rate", 0.05)
    c.await_load()
    if not CONTROL:
        c.run("off", "rule", OFF).check_returncode()
    time.sleep(8)
    c.await_ready(path="steady")
    oldest = 0
    for _ in range(7):
        stall_disks(c)
        oldest = max(oldest, time.time() - instant(c.call(0, "status")[1]["checkedThrough"]))
    sim.wait()
    verdict = c.verify()
    gaps = [change["gap"] for change in c.feed(0, "gaps", "&chains=false&keys=false")]
    gaps = [gap for gap in gaps if gap["rules"] != [OFF] and "clocks' error" not in gap["reason"]]
    errors = sum(m["figures"].get("internalErrorsTotal", 0) for m in c.status()["monitors"])
    say("gaps:", dict(collections.Counter(gap["reason"] for gap in gaps)))
    print(f"checkedThrough was up to {oldest:.1f} s old; {errors} internal errors")
    print({name: verdict.get(name) for name in ("violations", "late", "delayMaxMs", "missed")})
    sys.exit(2 if "late" not in verdict else 1 if errors else 0)
