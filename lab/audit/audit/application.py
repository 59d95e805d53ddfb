"""Faults of the application's nodes. Seconds count from the start of the load."""

import os
import signal
import subprocess
from datetime import datetime, timezone

from . import bystander
from .cable import Cable
from .cluster import wait_until
from .timing import CLOSE_CALL, PROMISED_SECONDS
from .trial import Trial

DEAD_NODE_LIMITS = 4
TOUCHED_BY_ANY_LOSS = {"one-yard-per-bay", "picked-up", "billed-as-debited"}
"""The reference rules with a concurrency clause, or with a window that only `until` closes."""


def node_killed(trial: Trial) -> None:
    """One application node in 40 dies with its machine, halfway through a minute. An operator says so."""
    trial.load(60, "--kill", "7=30")
    trial.at(30)
    wait_until(lambda: is_silent(trial, "sim-7"), "the dead node is silent")
    trial.cluster.run("nodes", "gone", "sim-7")
    gone_at = datetime.now(timezone.utc).isoformat()
    trial.fault(30, trial.recorder.now() - trial.began)
    trial.judge("--killed", "sim-7", "--machine-lost", "--gone-at", gone_at)
    expect_confined_loss(trial)


def container_killed(trial: Trial) -> None:
    """The same node's container is killed. Its successor starts 2 s later, and no operator acts."""
    trial.load(60, "--kill", "7=30", "--deaths", "container")
    trial.fault(30, 32)
    trial.judge("--killed", "sim-7", "--witness-seconds", "2")
    expect_confined_loss(trial)


def expect_confined_loss(trial: Trial) -> None:
    lines = (trial.cluster.folder / "verify.log").read_text().splitlines()
    limits = [line for line in lines if line.startswith(("Kept: ", "BROKEN: "))]
    kept = [line.startswith("Kept: ") for line in limits] == [True] * DEAD_NODE_LIMITS
    trial.expect("loss-is-confined", kept, "; ".join(limits))
    trial.expect_one_incident()


def is_silent(trial: Trial, name: str) -> bool:
    nodes = trial.cluster.status().get("nodes", [])
    return any(node["name"] == name and node["state"] == "silent" for node in nodes)


def node_paused(trial: Trial) -> None:
    """One application node is frozen for 15 s."""
    trial.load(60, "--pause", "7=20", "--pause-seconds", "15")
    trial.fault(20, 35)
    trial.judge_after_late_checking()
    trial.expect_gaps_end_by(45)


def long_pause(trial: Trial) -> None:
    """One application node is frozen for 70 s."""
    trial.load(110, "--pause", "7=20", "--pause-seconds", "70")
    trial.fault(20, 90)
    trial.watcher_counts = True  # Late checking gives 7,000 reports in about 10 s.
    trial.judge_after_late_checking()


def partitioned(trial: Trial) -> None:
    """For 60 s the whole application runs on, and cannot reach any monitor."""
    cable = Cable(trial.cluster)
    trial.simulator_options = cable.jvm_option
    trial.load(110)
    trial.at(20)
    cable.cut()
    trial.at(80)
    cable.mend()
    trial.fault(20, 80)
    trial.judge_after_late_checking()
    trial.expect("was-cut-off", bool(trial.history.gaps), "the agents found another way")


def unrelated_killed(trial: Trial) -> None:
    """A real JVM with no remoting dies with its agent's process. An operator ends it 30 s later."""
    cluster = trial.cluster
    trial.load(80)
    victim = start_bystander(trial)
    trial.at(30)
    kill_with_children(victim)
    trial.at(60)
    cluster.run("nodes", "gone", bystander.NAME)
    trial.fault(30, 60)
    trial.judge()
    trial.outcome.breaches["other-triggers-are-checked"] = [
        f"gap {gap['id']} of {', '.join(gap['rules'])}: {gap['reason']}"
        for gap in trial.history.last_gaps()
        if gap.get("cause") != CLOSE_CALL
        and gap.get("nodes") != [bystander.NAME]
        and not TOUCHED_BY_ANY_LOSS.issuperset(gap["rules"])
    ]
    firsts = [sightings[0] for sightings in trial.history.reports.values()]
    trial.outcome.breaches["other-reports-are-prompt"] = [
        f"report {first.item['id']} of {first.item['rule']} came after {delay:.1f} s"
        for first in firsts
        if first.item["rule"] not in TOUCHED_BY_ANY_LOSS
        and (delay := first.got - trial.history.time(first.item["settledAt"])) > PROMISED_SECONDS
    ]
    gaps = trial.history.last_gaps()
    told = any(bystander.NAME in gap["reason"] for gap in gaps)
    trial.expect("death-is-told", told, "no gap names the dead JVM")
    trial.expect_one_incident()


def start_bystander(trial: Trial, options: str = "") -> subprocess.Popen[bytes]:
    cluster = trial.cluster
    flag = cluster.agent_flag(bystander.NAME)
    process = cluster.spawn("bystander.log", bystander.command(flag + options))
    wait_until(
        lambda: any(node["name"] == bystander.NAME for node in cluster.status().get("nodes", [])),
        "the bystander has joined",
        seconds=25,
    )
    return process


def kill_with_children(process: subprocess.Popen[bytes]) -> None:
    """As in a container, neither process lives to tell the monitors of the other's end."""
    process.send_signal(signal.SIGSTOP)
    children = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(process.pid)])
    for child in children.split():
        os.kill(int(child), signal.SIGKILL)
    process.kill()
