#!/usr/bin/env python3
"""
The leader's disk hangs just after a report was deleted, for 25 s. The other four monitors are
healthy, so the lead must go to one of them, and checkedThrough must stay under 10 s old.

The moment is narrow, so it is tried up to eight times. CONTROL=1 deletes nothing. It needs root and
loop devices.
"""

import sys
import threading
import time

sys.dont_write_bytecode = True
from harness.network import own_namespaces
from harness.processes import sh
from harness.script import CONTROL, give_up, instant, say, wait_for
from harness.setups.faults import FaultyCluster

HANG_SECONDS = 25


def hang() -> float:
    """Returns the oldest that checkedThrough was on a healthy monitor."""
    c.await_ready()
    time.sleep(2)
    leaders = wait_for(lambda: [it for it in [c.leader()] if it is not None], 30)
    (leader,) = leaders or give_up("there is no leader")
    other, oldest = (leader + 2) % 5, 0.0
    path = "reports?limit=1&order=earliest&chains=false"
    reports = wait_for(lambda: c.call(other, path)[1].get("reports"), 60) or give_up("no report")
    if not CONTROL:
        deletion = leader, "reports/delete", {"ids": [reports[0]["id"]]}
        threading.Thread(target=c.call, args=deletion, daemon=True).start()
        path = f"reports/{reports[0]['id']}"
        wait_for(lambda: c.http(leader, path)[0] == 404, 10, 0.002) or give_up("it was not deleted")
    began = time.time()
    try:
        sh(f"fsfreeze -f {c.data(leader)}")
        while time.time() < began + HANG_SECONDS:
            time.sleep(0.3)
            status = c.call(other, "status")[1]
            oldest = max(oldest, time.time() - instant(status["checkedThrough"]))
            if any(it["leader"] and it["name"] != c.address(leader) for it in status["monitors"]):
                say(f"monitor {leader} has handed the lead on after {time.time() - began:.1f} s")
                return oldest
        say(f"monitor {leader} still leads after {HANG_SECONDS} s")
        return oldest
    finally:
        sh(f"fsfreeze -u {c.data(leader)}")


own_namespaces(["--mount"])
with FaultyCluster(heap="384m -XX:TieredStopAtLevel=1") as c:
    for monitor in c.members:
        image, folder = c.work / f"disk-{monitor}", c.data(monitor)
        folder.mkdir()
        sh(f"truncate -s 1g {image}; mkfs.ext4 -q {image}; mount -o loop {image} {folder}")
        c.mounts.append(folder)
    c.start()
    c.await_ready()
    c.sim("--nodes", 4, "--actors", 2_000, "--rate", 3_000, "--seconds", 300)
    c.await_load()
    oldest = 0.0
    for _ in range(8):
        if (oldest := max(oldest, hang())) > 10:
            break
print(f"With one disk hung, checkedThrough was up to {oldest:.0f} s old")
sys.exit(int(oldest > 10))
