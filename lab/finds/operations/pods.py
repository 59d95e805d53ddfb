"""Containers, a Kubernetes API server and a witness, for the scripts beside this file. They need root."""

import os
import signal
import sys
import time
import uuid

sys.dont_write_bytecode = True
from harness.kubernetes import ApiServer
from harness.processes import launch, only_child, send_signal
from harness.program import Program
from harness.reports import reported
from harness.script import give_up, wait_for
from harness.setups.programs import ProgramRun

RULES = """
rule paid-first {
  when Clerk sends Shipped(k: k)
  must be preceded by Clerk receives Pay(k: k) within 2s
}
"""
PODS = "namespaces/default/pods"
ORDERS = {f"order{number}" for number in range(20)}


class SmallRun(ProgramRun):
    """One monitor, or as many as MONITORS says. These scripts are not about their number."""

    def start_monitors(self, memory: str, *options: object) -> None:
        super().start_monitors(memory, "--monitors", os.environ.get("MONITORS", 1), *options)


def now() -> str:
    return time.strftime("%FT%TZ", time.gmtime())


def states(run) -> dict[int, str]:
    return {node["id"]: node["state"] for node in run.read("status")[0]["nodes"]}


def start_desk(run, name: str, options: str, before: list[object] = []) -> Program:
    """Starts the application, and returns once its node is recorded."""
    known = set(states(run))
    java = ["java", run.agent_flag(name) + options, "-Xmx300m", "-XX:-UsePerfData"]
    command = [*before, *java, "-cp", run.class_path, "Desk"]
    desk = Program(name, command, run.work / f"{name}-{len(run.programs)}.log")
    run.programs.append(desk)
    desk.wait_for("ready")
    new = wait_for(
        lambda: [n for n, s in states(run).items() if s == "live" and n not in known], 30
    )
    if not new:
        give_up(f"{name} did not join\n{desk.log.read_text()}")
    desk.node = new[0]
    time.sleep(4)
    return desk


def ship_unpaid(desk: Program, orders=ORDERS) -> None:
    before = len(desk.lines("shipped"))
    for order in orders:
        desk.tell(f"ship {order}")
    desk.wait_for("shipped", before + len(orders))


def kill(desk: Program) -> None:
    """Both processes end at once, as in a container."""
    desk.signal(signal.SIGKILL)
    desk.process.wait()


def ship_unpaid_and_die(desk: Program, orders=ORDERS) -> None:
    """The agent's process gets no turn in the last milliseconds, so the orders are in the ring."""
    send_signal(only_child(desk.process.pid), signal.SIGSTOP)
    ship_unpaid(desk, orders)
    kill(desk)


def reported_orders(run, orders=ORDERS, seconds: float = 25) -> int:
    def found() -> set[str]:
        return reported(run.read("reports"), "paid-first") & set(orders)

    wait_for(lambda: len(found()) == len(orders), seconds, 1)
    return len(found())


class Kubernetes(ApiServer):
    """With the chart's rights for the witness. The script writes what a kubelet would."""

    def __init__(self, run) -> None:
        super().__init__(run)
        self.execute("helm", "install", "causeline", "deploy/helm", f"--kube-apiserver={self.url}")
        self.folder = self.account("causeline-witness")
        self.log = run.work / "witness.log"

    def kubectl(self, *words: object) -> str:
        return super().kubectl(f"--server={self.url}", *words)

    def add_machine(self, boot: str) -> None:
        info = {"bootID": boot, "systemUUID": str(uuid.uuid4())}
        status = {"nodeInfo": info, "conditions": [{"type": "Ready", "status": "True"}]}
        self.call("POST", "nodes", {"metadata": {"name": "worker"}, "status": status})

    def add_pod(self, name: str) -> str:
        containers = [{"name": "app", "image": "app"}]
        spec = {"nodeName": "worker", "restartPolicy": "Always", "containers": containers}
        pod = self.call("POST", PODS, {"metadata": {"name": name}, "spec": spec})
        self.container_is(name, {"running": {"startedAt": now()}})
        return pod["metadata"]["uid"]

    def container_is(self, pod: str, state: dict, last: dict = {}, restarts: int = 0) -> None:
        one = {"name": "app", "image": "app", "state": state, "lastState": last}
        status = {"phase": "Running", "containerStatuses": [one | {"restartCount": restarts}]}
        self.call("PATCH", f"{PODS}/{pod}/status", {"status": status})

    def launch_witness(self, *options: object, environment: dict | None = None):
        command = ["./causeline", "witness", f"--kubernetes={self.url}", "--namespace=default"]
        witness = launch([*command, "--account", self.folder, *options], self.log, environment)
        self.run.processes.append(witness)
        return witness

    def start_witness(self, *options: object):
        witness = self.launch_witness(*options)
        if not wait_for(lambda: "Watching" in self.log.read_text(), 60):
            give_up(self.log.read_text())
        return witness
