#!/usr/bin/env python3
"""The leader's disk stops answering for a minute, as a lost network volume does. It needs root and a loop device.

The other four must go on checking. With CONTROL=1 the same happens to a monitor that does not lead.
"""

import collections
import sys
import time

sys.dont_write_bytecode = True
from harness.network import own_namespaces
from harness.processes import sh
from harness.script import CONTROL, instant, say
from harness.setups.faults import FaultyCluster

own_namespaces()
sh("ip link set lo up")
with FaultyCluster() as c:
    for i in c.members:
        c.data(i).mkdir()
        sh(
            f"truncate -s 1g {c.work}/disk-{i}; mkfs.ext4 -q {c.work}/disk-{i}; mount -o loop {c.work}/disk-{i} {c.data(i)}; rmdir {c.data(i)}/lost+found"
        )
        c.mounts.append(c.data(i))
    c.start(c.members)
    c.await_ready()
    c.sim("--rate", 4000, "--nodes", 4, "--seconds", 120, "--bug-rate", 0.05)
    c.await_load()
    time.sleep(10)
    c.await_ready(path="steady")
    victim = (c.leader() + CONTROL) % 5
    others = [i for i in c.members if i != victim]
    oldest = 0
    try:
        sh(f"fsfreeze -f {c.data(victim)}")
        say("the disk of monitor", victim, "hangs")
        for second in range(50):
            time.sleep(1)
            status = c.call(others[second % 4], "status")[1]
            oldest = max(oldest, time.time() - instant(status["checkedThrough"]))
            if second % 10 == 9:
                say(
                    f"checkedThrough is {time.time() - instant(status['checkedThrough']):.1f} s old;",
                    status["reports"],
                    "reports;",
                    status.get("problem"),
                    [
                        (m["state"], "leader") if m["leader"] else m["state"]
                        for m in status["monitors"]
                    ],
                )
        gaps = [
            change["gap"] for change in c.feed(others[0], "gaps", "&chains=false&keys=false") or []
        ]
    finally:
        sh(f"fsfreeze -u {c.data(victim)}")
    say("gaps:", dict(collections.Counter(gap["reason"] for gap in gaps)))
    print(f"checkedThrough was up to {oldest:.0f} s old, and there are {len(gaps)} gaps")
    sys.exit(1 if oldest > 10 or gaps else 0)
