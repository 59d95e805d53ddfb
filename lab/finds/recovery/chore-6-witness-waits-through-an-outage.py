#!/usr/bin/env python3
"""
Promise (docs/losses.md): "A container that is killed loses no send and no receive". The witness
first gives a successor 30 s to ship the node's records (docs/deployment.md).

A container breaks a rule 20 times and is killed. While its restart is pending the monitor is
stopped, as for an upgrade. The successor starts, and 35 s later the monitor does. All 20 violations
must be reported. The witness races with the successor, so there are up to three rounds.

CONTROL=1 runs no witness. It needs root, and etcd, kube-apiserver, kubectl and helm on the PATH.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path += ["lab/finds/operations"]
import pods
from harness.network import own_namespaces
from harness.processes import sh
from harness.script import CONTROL, say
from harness.setups.programs import enter_own_network, libraries

libraries()
own_namespaces()
enter_own_network()
sh("mount -t tmpfs -o size=256m tmpfs /dev/shm")
with pods.SmallRun(pods.RULES, "Desk.java") as run:
    kubernetes = pods.Kubernetes(run)
    kubernetes.add_machine(Path("/proc/sys/kernel/random/boot_id").read_text().strip())
    options = f",spool={run.work}/spool,container={kubernetes.add_pod('desk-0')}/app"
    if not CONTROL:
        kubernetes.start_witness("--dir", run.dir)
    desk = pods.start_desk(run, "desk-0", options)
    for restarts in range(3):
        orders = {f"{it}-{restarts}" for it in pods.ORDERS}
        pods.ship_unpaid_and_die(desk, orders)
        ended = {"terminated": {"exitCode": 137, "reason": "OOMKilled", "finishedAt": pods.now()}}
        kubernetes.container_is("desk-0", {"waiting": {"reason": "CrashLoopBackOff"}}, ended)
        time.sleep(10)
        run.causeline("down")
        kubernetes.container_is("desk-0", {"running": {"startedAt": pods.now()}}, ended)
        desk = run.start("desk-0", "Desk", agent_options=options)
        time.sleep(35)
        run.causeline("up")
        found = pods.reported_orders(run, orders)
        say(found, "of 20 violations reported; the nodes are", pods.states(run))
        if found < 20:
            say(kubernetes.log.read_text()[-300:] if not CONTROL else "", run.causeline("gaps"))
            break
        time.sleep(15)
print(f"{20 - found} violations of a killed container have no report")
sys.exit(0 if found == 20 else 1)
