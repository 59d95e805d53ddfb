#!/usr/bin/env python3
"""
Promise: the witness "first waits --wait-seconds (30) for a successor to ship the node's records,
and up to 5 minutes while a restart is pending" (docs/deployment.md).

A machine loses its way to the monitors. Its application breaks a rule 20 times, and the agent keeps
those records in its spool, which the chart puts on an emptyDir. The machine is rebooted. The pod
and its emptyDir outlive that, and the container starts again 8 s after the kubelet's first word.
All 20 violations must be reported, and the old node must end.

CONTROL=1 does the same, but Kubernetes shows no new boot id.
It needs root, and etcd, kube-apiserver, kubectl and helm on the PATH.
"""

import sys
import time
import uuid

sys.dont_write_bytecode = True
from pods import *
from harness.script import CONTROL, say
from harness.setups.programs import enter_own_network


def booted(boot: str) -> list[object]:
    """The words that run a command with this boot id and an empty /dev/shm."""
    mounts = 'mount -t tmpfs shm /dev/shm && mount --bind "$0" /proc/sys/kernel/random/boot_id'
    return ["unshare", "--mount", "sh", "-c", mounts + ' && exec "$@"', run.file(boot, boot + "\n")]


enter_own_network()
with SmallRun(RULES, "Desk.java") as run:
    old_boot = str(uuid.uuid4())
    new_boot = old_boot if CONTROL else str(uuid.uuid4())
    kubernetes = Kubernetes(run)
    kubernetes.add_machine(old_boot)
    options = f",spool={run.work}/spool,container={kubernetes.add_pod('desk-0')}/app"
    kubernetes.start_witness("--dir", run.dir)
    first = start_desk(run, "desk-0", options, booted(old_boot))

    run.cut_agents_off(True)
    time.sleep(1)
    ship_unpaid(first)
    time.sleep(5)
    kill(first)
    run.cut_agents_off(False)
    time.sleep(5)

    kubernetes.call("PATCH", "nodes/worker/status", {"status": {"nodeInfo": {"bootID": new_boot}}})
    ended = {"terminated": {"exitCode": 255, "reason": "Unknown", "finishedAt": now()}}
    kubernetes.container_is("desk-0", {"waiting": {"reason": "PodInitializing"}}, ended)
    time.sleep(8)
    before = states(run)[first.node]
    say("8 s after the kubelet's first word, the old node is", before)
    kubernetes.container_is("desk-0", {"running": {"startedAt": now()}}, ended, 1)
    start_desk(run, "desk-0", options, booted(new_boot))
    found = reported_orders(run)
    after = states(run)[first.node]

print(
    f"{found} of 20 violations reported; the old node was {before} before its successor, then {after}"
)
sys.exit(0 if found == 20 and after == "gone" else 1)
