#!/usr/bin/env python3
"""
Promises: "A container that is killed loses no send and no receive" (docs/losses.md), and the witness
waits "up to 5 minutes while a restart is pending" (docs/deployment.md).

A container of a running pod with restartPolicy Always breaks a rule 20 times and is killed. The
kubelet backs off for 40 s, as at the fourth crash in a row. It shows `waiting` only from its next
pass over the pod, and since Kubernetes 1.35 that pass is put off until the back-off ends, for up to
a minute. So the state is `terminated` for those 40 s. Then the successor starts.
All 20 violations must be reported, and the old node must end.

CONTROL=1 shows `waiting` after 12 s, as earlier kubelets do.
It needs root, and etcd, kube-apiserver, kubectl and helm on the PATH.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from pods import *
from harness.network import own_namespaces
from harness.processes import execute
from harness.script import CONTROL, say

own_namespaces(["--mount"])
execute("mount", "-t", "tmpfs", "shm", "/dev/shm")
with SmallRun(RULES, "Desk.java") as run:
    kubernetes = Kubernetes(run)
    kubernetes.add_machine(Path("/proc/sys/kernel/random/boot_id").read_text().strip())
    options = f",spool={run.work}/spool,container={kubernetes.add_pod('desk-0')}/app"
    kubernetes.start_witness("--dir", run.dir)
    first = start_desk(run, "desk-0", options)

    ship_unpaid_and_die(first)
    ended = {"terminated": {"exitCode": 137, "reason": "OOMKilled", "finishedAt": now()}}
    kubernetes.container_is("desk-0", ended, restarts=3)
    time.sleep(12)
    if CONTROL:
        kubernetes.container_is("desk-0", {"waiting": {"reason": "CrashLoopBackOff"}}, ended, 3)
    time.sleep(28)
    before = states(run)[first.node]
    say("at the end of the back-off, the old node is", before)
    kubernetes.container_is("desk-0", {"running": {"startedAt": now()}}, ended, 4)
    start_desk(run, "desk-0", options)
    found = reported_orders(run)
    after = states(run)[first.node]

print(
    f"{found} of 20 violations reported; the old node was {before} before its successor, then {after}"
)
sys.exit(0 if found == 20 and after == "gone" else 1)
