#!/usr/bin/env python3
"""A container is killed and its pod deleted. The witness is replaced during its wait. The node should still end.

CONTROL=1 leaves the witness running.
It needs root, and etcd, kube-apiserver, kubectl and helm on the PATH.
"""

import sys
import time

sys.dont_write_bytecode = True
from pods import PODS, RULES, Kubernetes, SmallRun, kill, now, start_desk, states
from harness.network import own_loopback, own_namespaces
from harness.processes import execute
from harness.script import CONTROL, wait_for
from harness.setups.programs import libraries

libraries()
own_namespaces(["--net", "--mount"])
own_loopback()
execute("mount", "-t", "tmpfs", "shm", "/dev/shm")
with SmallRun(RULES, "Desk.java") as run:
    kubernetes = Kubernetes(run)
    options = ["--dir", run.dir, "--wait-seconds=10"]
    witness = kubernetes.start_witness(*options)
    desk = start_desk(run, "desk-0", f",container={kubernetes.add_pod('desk-0')}/app")

    kill(desk)
    ended = {"terminated": {"exitCode": 137, "reason": "Error", "finishedAt": now()}}
    kubernetes.container_is("desk-0", ended)
    kubernetes.call("DELETE", f"{PODS}/desk-0?gracePeriodSeconds=0")
    time.sleep(3)
    if not CONTROL:
        witness.terminate()
        witness.wait()
        kubernetes.launch_witness(*options)
    gone = wait_for(lambda: states(run)[desk.node] == "gone", 45, 3)
print(f"the node is {'gone' if gone else 'still silent'}")
sys.exit(0 if gone else 1)
