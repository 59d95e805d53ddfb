#!/usr/bin/env python3
"""Two monitors are down while reports are acknowledged. Then the other three die, and their disks are damaged.

With three damaged disks the cluster must wait and say so. The damage is 16 bytes in the database's write-ahead log,
and 16 in the Raft log. With CONTROL=1 only two of the three disks are damaged, and nothing may be lost.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say, wait_for
from harness.setups.faults import REFERENCE, FaultyCluster

with FaultyCluster() as c:
    c.start(c.members)
    c.await_ready(path="steady")
    c.kill(3, 4)
    c.await_ready([0, 1, 2])
    c.sim("--rate", 3000, "--nodes", 2, "--seconds", 12, "--bug-rate", 0.2).wait(120)
    time.sleep(5)
    before = {change["report"]["id"] for change in c.feed(0, "changes/reports", "&chains=false")}
    assert (
        c.call(0, "rules", {"name": "r", "text": REFERENCE.read_text() + "# The last change.\n"})[0]
        == 200
    )
    c.kill(0, 1, 2)
    for i in (0, 1) if CONTROL else (0, 1, 2):
        for pattern in ("store-*/*.log", "logs/*/*/current/log_*"):
            path = max((c.data(i) / "ledger").glob(pattern), key=lambda each: each.stat().st_size)
            with path.open("r+b") as file:
                file.seek(len(file.read().rstrip(b"\0")) // 3)
                file.write(b"\xa5" * 16)
    c.start(c.members)
    if not wait_for(lambda: all(c.call(i, "ready")[0] == 200 for i in c.members), 60, 0.2):
        print("the cluster waits, and says:", c.call(0, "status")[1].get("problem"))
        sys.exit(1 if CONTROL else 0)
    status, feed = c.status(), c.feed(0, "changes", "&chains=false")
    lost = before - {change["report"]["id"] for change in feed if "report" in change}
    warnings = [
        line
        for i in c.members
        for line in (c.work / f"monitor-{i}.log").read_text().splitlines()
        if "damaged" in line
    ]
    say(
        "the cluster came back by itself; problem:",
        status.get("problem"),
        "warning:",
        status.get("warning"),
        "log lines about damage:",
        len(warnings),
    )
    kept = "The last change" in c.call(0, "rules")[1]["text"]
    print(
        f"{len(lost)} of {len(before)} acknowledged reports are missing, and the acknowledged rule file is {'kept' if kept else 'lost'}"
    )
    sys.exit(1 if lost or not kept else 0)
