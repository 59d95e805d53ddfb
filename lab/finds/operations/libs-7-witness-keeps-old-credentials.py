#!/usr/bin/env python3
"""
Promises (docs/deployment.md): the authority can be changed "with no break", where only a running `web`
or `reports --follow` keeps the credentials of its start; and the witness ends a silent node whose
container has terminated.

The authority is changed in the three documented steps, in the folders of the monitor, the agent and
the witness, as a kubelet updates mounted secrets. Then a container is killed, Kubernetes shows that,
and its pod is deleted. Its node must end. A witness that exits is started again, as its pod would be.
If the node has not ended after 40 s, the witness is restarted by hand, to show whether that helps.

CONTROL=1 leaves the credentials as they are.
It needs root, and etcd, kube-apiserver, kubectl and helm on the PATH.
"""

import shutil
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from pods import *
from harness.network import own_namespaces
from harness.processes import execute
from harness.script import CONTROL, say

ROLES = "monitor", "agent", "admin", "reader"


def change_authority(old: Path, new: Path) -> None:
    execute("./causeline", "credentials", new)
    both = (old / "admin/ca.pem").read_text() + (new / "admin/ca.pem").read_text()
    for role in ROLES:
        (old / role / "ca.pem").write_text(both)
    for names in (["key.pem", "cert.pem"], ["ca.pem"]):
        time.sleep(7)
        for role in ROLES:
            for name in names:
                shutil.copyfile(new / role / name, old / role / name)
    time.sleep(7)


def has_ended() -> bool:
    global witness
    if witness.poll() is not None:
        witness = kubernetes.launch_witness(*options)
    return states(run)[desk.node] == "gone"


own_namespaces(["--mount"])
execute("mount", "-t", "tmpfs", "shm", "/dev/shm")


class Run(SmallRun):
    def start_monitors(self, memory: str, *options: object) -> None:
        super().start_monitors(memory, "--tls", *options)


with Run(RULES, "Desk.java") as run:
    kubernetes = Kubernetes(run)
    keys = run.dir / "credentials"
    options = [
        f"--cluster=127.0.0.1:{run.port(0)}",
        f"--credentials={keys}/admin",
        "--wait-seconds=1",
    ]
    witness = kubernetes.start_witness(*options)
    desk = start_desk(run, "desk-0", f",container={kubernetes.add_pod('desk-0')}/app")
    if not CONTROL:
        change_authority(keys, run.work / "new")
    wait_for(has_ended, 15, 1)
    if states(run)[desk.node] != "live":
        give_up("the agent did not outlast the change")

    kill(desk)
    ended = {"terminated": {"exitCode": 137, "reason": "Error", "finishedAt": now()}}
    kubernetes.container_is("desk-0", ended)
    kubernetes.call("DELETE", f"{PODS}/desk-0?gracePeriodSeconds=0")
    wait_for(has_ended, 40, 1)
    state = later = states(run)[desk.node]
    say("the witness's last words:", kubernetes.log.read_text()[-200:].strip())
    if state != "gone":
        witness.kill()
        wait_for(has_ended, 20, 1)
        later = states(run)[desk.node]

print(f"the killed container's node is {state} after up to 40 s, and {later} in the end")
sys.exit(0 if state == "gone" else 1)
