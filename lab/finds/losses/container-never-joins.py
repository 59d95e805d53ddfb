#!/usr/bin/env python3
"""
Containers with no spool folder break a rule while their agents reach no monitor. One is killed, and
one joins late. Kubernetes knows that they ran, so each violation must lie under a gap, which must
end with the container or its joining. Containers that join in time must have no gap.

With CONTROL=1 the agents are not cut off. It needs root, and the tools of Kubernetes.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.append("lab/finds/recovery")
from harness.kubernetes import ApiServer
from harness.network import blackhole, own_loopback, own_namespaces
from harness.processes import send_signal
from harness.reports import covers_node, covers_time
from harness.script import CONTROL, say, wait_for
from harness.setups.upkeep import PAID, App
from steps import StepsRig

JOIN_SECONDS = 20
RACE = """
rule raced { when any sends Release(id: s) must not be concurrent with any sends Ack(id: s) within 1s }
"""


def start(name: str) -> App:
    option = kubernetes.watched_pod(name)
    kubernetes.start_container("default", name, "app")
    app = App(name, [*rig.java(name, option), "Steps"], rig.work / f"{name}.out")
    rig.programs.append(app)
    app.wait_for("UP")
    return app


def cut_agents_off(cut: bool) -> None:
    if not CONTROL:
        blackhole(cut, "ipproto", "tcp", "dport", rig.port(0))


def is_answered(name: str, key: int) -> bool:
    gaps = [it for it in rig.listed("gaps") if covers_node(it, name)]
    return key in rig.reported() or any(covers_time(it, broken_at, 1) for it in gaps)


def has_gap_for_races(name: str) -> bool:
    gaps = rig.listed("gaps")
    return any(
        name in it["reason"] and "raced" in it["rules"] and not it.get("nodes") for it in gaps
    )


def running() -> list[str]:
    return [name for name, state in rig.nodes() if state in ("live", "silent")]


own_namespaces()
own_loopback()
with StepsRig(1) as rig:
    rig.spool.mkdir()
    rig.begin(PAID + RACE)
    kubernetes = ApiServer(rig)
    kubernetes.start_witness(rig.addresses(), JOIN_SECONDS)
    start("brief").exit()
    kubernetes.end_container("default", "brief", "app", "lastState")
    time.sleep(JOIN_SECONDS + 5)
    faults = ["a healthy container has a second node"] * (len(rig.nodes()) > 1)

    cut_agents_off(True)
    killed, late = start("killed"), start("late")
    time.sleep(8)
    broken_at = time.time()
    killed.tell("release 1")
    late.tell("release 2")
    time.sleep(3)
    agent = killed.agent_pid()
    killed.signal(signal.SIGSTOP)
    send_signal(agent, signal.SIGKILL)
    killed.signal(signal.SIGKILL)
    time.sleep(JOIN_SECONDS + 10)
    for name, key in ("killed", 1), ("late", 2):
        faults += [f"the violation in {name} is missed"] * (not is_answered(name, key))

    kubernetes.end_container("default", "killed", "app", "lastState")
    cut_agents_off(False)
    if not wait_for(lambda: running() == ["late"], 60, 3):
        faults.append("a node that stood in has not ended")
    elif not wait_for(lambda: not rig.status()["openGaps"], 30):
        faults.append("a gap stays open")
    time.sleep(5)
    rig.require_report(late, 3)

    kubernetes.watched_pod("crashed")
    time.sleep(2)
    broken_at = time.time() - 1
    kubernetes.start_container("default", "crashed", "app", ends=True)
    if not wait_for(lambda: ("crashed", "gone") in rig.nodes(), 10, 1):
        faults.append("a container that has crashed is waited for")
    elif not wait_for(lambda: is_answered("crashed", 0) and has_gap_for_races("crashed"), 10, 1):
        faults.append("a container that has crashed lacks a gap")
    rig.require_report(late, 4)
    for gap in rig.listed("gaps"):
        say(gap["from"], gap["to"], gap["reason"])
print("; ".join(faults) or "Each container is a node or a gap")
sys.exit(1 if faults else 0)
