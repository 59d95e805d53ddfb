#!/usr/bin/env python3
"""
`causeline witness` against a real API server, with only the rights of the chart.
Pekko applications are frozen, so all fall silent. Only those whose end Kubernetes proves may be gone.
"""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.kubernetes import ApiServer
from harness.processes import execute, launch
from harness.script import give_up, say, wait_for
from harness.setups.programs import ProgramRun

RULES = "rule none { never Clerk sends Shipped }"
PODS = "namespaces/default/pods"
BOOT = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
faults: list[str] = []


def create_pod(name: str) -> str:
    spec = {"nodeName": "worker", "containers": [{"name": "app", "image": "app"}]}
    return str(
        kubernetes.call("POST", PODS, {"metadata": {"name": name}, "spec": spec})["metadata"]["uid"]
    )


def delete_pod(name: str) -> None:
    kubernetes.call("DELETE", f"{PODS}/{name}?gracePeriodSeconds=0")


def states() -> dict[int, str]:
    return {node["id"]: node["state"] for node in run.read("status")[0]["nodes"]}


def start_and_freeze(pod: str, uid: str) -> int:
    desk = run.start(pod, "Desk", agent_options=f",container={uid}/app")
    desk.wait_for("ready")
    time.sleep(2)
    desk.signal(signal.SIGSTOP)
    return max(states())


def expect_gone(what: str, *nodes: int) -> None:
    """The others must stay silent for several of the witness's looks."""
    wanted = {node: "gone" if node in nodes else "silent" for node in states()}
    wait_for(lambda: states() == wanted, 30)
    time.sleep(8)
    say(what, states())
    if states() != wanted:
        faults.append(what)


def witness(account: str) -> list[object]:
    options = f"--kubernetes={kubernetes.url} --namespace=default --wait-seconds=1".split()
    return [
        "./causeline",
        "witness",
        "--dir",
        run.dir,
        "--account",
        kubernetes.account(account),
        *options,
    ]


with ProgramRun(RULES, "Desk.java") as run:
    kubernetes = ApiServer(run)
    kubernetes.execute("helm", "install", "causeline", "deploy/helm")
    kubernetes.kubectl("create", "serviceaccount", "nobody")
    refused = execute(*witness("nobody"), check=False)
    say("with no rights:", refused.text.splitlines()[-1])
    if refused.returncode == 0 or "forbidden" not in refused.text:
        faults.append("an account with no rights")
    machine = {"nodeInfo": {"bootID": BOOT}, "conditions": [{"type": "Ready", "status": "Unknown"}]}
    kubernetes.call("POST", "nodes", {"metadata": {"name": "worker"}, "status": machine})
    log = run.work / "witness.log"
    run.processes.append(launch(witness("causeline-witness"), log))
    if not wait_for(lambda: "Watching" in log.read_text(), 60):
        give_up(log.read_text())

    deleted = start_and_freeze("web-0", create_pod("web-0"))
    delete_pod("web-0")
    expect_gone("a deleted pod on an unreachable machine")

    uid = create_pod("web-0")
    first = start_and_freeze("web-0", uid)
    kubernetes.end_container("default", "web-0", "app", "lastState")
    second = start_and_freeze("web-0", uid)
    expect_gone("a container, but not its successor or its namesake", first)

    kubernetes.end_container("default", "web-0", "app", "state")
    delete_pod("web-0")
    expect_gone("a container whose pod was then deleted at once", first, second)

    kubernetes.kubectl("taint", "node", "worker", "node.kubernetes.io/out-of-service=off:NoExecute")
    expect_gone("a machine that is shut down", deleted, first, second)

print("Wrong:", faults)
sys.exit(1 if faults else 0)
