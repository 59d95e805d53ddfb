#!/usr/bin/env python3
"""A change is acknowledged by three disks. Then the power fails, and their Raft logs are damaged.

Each disk is an ext4 image, and the power loss is a copy of that image, which lacks what was not synced.
The cluster must wait. With CONTROL=1 only two logs are damaged, and nothing may be lost. It needs root.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.network import own_namespaces
from harness.processes import sh
from harness.script import CONTROL, wait_for
from harness.setups.faults import REFERENCE, FaultyCluster

own_namespaces()
sh("ip link set lo up")
with FaultyCluster() as c:
    for i in range(3):
        c.data(i).mkdir()
        sh(f"truncate -s 1G {c.data(i)}.disk; mkfs.ext4 -q {c.data(i)}.disk")
        sh(f"mount -o loop {c.data(i)}.disk {c.data(i)}; chmod 700 {c.data(i)}")
        c.mounts.append(c.data(i))
    c.start(c.members)
    c.await_ready()
    c.kill(3, 4)
    time.sleep(4)
    c.await_ready([0, 1, 2])
    for i in range(3):
        sh(f"sync -f {c.data(i)}")
    logs = [max(c.data(i).glob("ledger/logs/*/*/current/log_inprogress_*")) for i in range(3)]
    ends = [len(log.read_bytes().rstrip(b"\0")) for log in logs]
    text = REFERENCE.read_text() + "# The last change.\n"
    assert c.call(0, "rules", {"name": "r", "text": text})[0] == 200
    c.kill(0, 1, 2)
    for i in range(3):
        sh(f"cp --sparse=always {c.data(i)}.disk {c.data(i)}.after")
        sh(f"umount {c.data(i)}; mount -o loop {c.data(i)}.after {c.data(i)}")
    for i in range(2 if CONTROL else 3):
        with logs[i].open("r+b") as file:
            file.seek(ends[i] + 8)
            file.write(b"\xa5" * 16)
    c.start(c.members)
    if not wait_for(lambda: all(c.call(i, "ready")[0] == 200 for i in c.members), 40, 0.2):
        problem = c.call(0, "status")[1].get("problem")
        print("the cluster waits, and says:", problem)
        sys.exit(1 if CONTROL else 0 if "may have been lost" in str(problem) else 2)
    kept = "The last change" in c.call(0, "rules")[1]["text"]
    print("the cluster came back by itself, and the acknowledged change is", ["lost", "kept"][kept])
    sys.exit(0 if kept else 1)
