#!/usr/bin/env python3
"""
Promise: the witness ends a silent node once Kubernetes shows that its container has terminated, after
--wait-seconds (docs/deployment.md).

The witness's open connections to the API server go dead with no reset, as when the machine of one of
several API servers is lost, or a load balancer forgets an idle connection. New connections work at
once. Then a container is killed, and Kubernetes shows that. Its node must end within 120 s (or LIMIT).
A witness that exits is started again, as its pod would be.

CONTROL=1 cuts nothing.
It needs root, and etcd, kube-apiserver, kubectl and helm on the PATH.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from pods import *
from harness.network import blackhole, own_loopback, own_namespaces
from harness.processes import execute
from harness.script import CONTROL, say
from harness.setups.programs import libraries

LIMIT = int(os.environ.get("LIMIT", 120))


def has_ended() -> bool:
    global witness
    if witness.poll() is not None:
        witness = kubernetes.launch_witness(*options)
    return states(run)[desk.node] == "gone"


libraries()
own_namespaces(["--net", "--mount"])
own_loopback()
execute("mount", "-t", "tmpfs", "shm", "/dev/shm")
with SmallRun(RULES, "Desk.java") as run:
    kubernetes = Kubernetes(run)
    options = ["--dir", run.dir, "--wait-seconds=1"]
    witness = kubernetes.start_witness(*options)
    desk = start_desk(run, "desk-0", f",container={kubernetes.add_pod('desk-0')}/app")

    port = kubernetes.url.rsplit(":", 1)[1]
    sockets = execute("ss", "-Htnp", "state", "established", f"dport = :{port}").stdout
    own = [
        it.split()[2].rsplit(":", 1)[1]
        for it in sockets.splitlines()
        if f"pid={witness.pid}," in it
    ]
    if not own:
        give_up("the witness has no connection to the API server")
    for each in [] if CONTROL else own:
        blackhole(True, "ipproto", "tcp", "sport", each)
        blackhole(True, "ipproto", "tcp", "dport", each)

    kill(desk)
    ended = {"terminated": {"exitCode": 137, "reason": "Error", "finishedAt": now()}}
    kubernetes.container_is("desk-0", {"running": {"startedAt": now()}}, ended, 1)
    began = time.time()
    gone = wait_for(has_ended, LIMIT, 5)
    took = time.time() - began
    say("all that the witness said:", kubernetes.log.read_text().splitlines())

print(
    f"the node was {'gone' if gone else 'still silent'} {took:.0f} s after Kubernetes showed its end"
)
sys.exit(0 if gone else 1)
