#!/usr/bin/env python3
"""Nodes that were killed long ago keep the monitors busy. CONTROL=1 declares them gone."""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.payments import PaymentsCluster

SIZE = int(os.environ.get("MONITORS", "1"))
FLEETS = int(os.environ.get("FLEETS", "3"))
# No lost record could change this rule's verdict.
RULES = "rule paid {\n  never Dock sends Release(shipment: s)\n}\n"


def status(cluster):
    return (
        wait_for(
            lambda: (answer := cluster.http(0, "status", timeout=20))[0] == 200 and answer, 60, 0.5
        )
        or give_up("no status")
    )[1]


def nodes(cluster, state):
    return [node["name"] for node in status(cluster)["nodes"] if node["state"] == state]


def total(cluster, figure):
    return sum(one["figures"].get(figure, 0) for one in status(cluster)["monitors"])


def declare_gone(cluster):
    for name in sorted(set(nodes(cluster, "silent"))):
        cluster.http(0, "nodes/gone", {"name": name}, 20)


def measure(cluster):
    """Returns the share of a core that the monitors take, and how many of 30 s of violations were reported."""
    time.sleep(20)
    began, cpu, skips = time.time(), total(cluster, "cpuSecondsTotal"), total(cluster, "skipsTotal")
    time.sleep(30)
    ended, cpu, skips = (
        time.time(),
        total(cluster, "cpuSecondsTotal") - cpu,
        total(cluster, "skipsTotal") - skips,
    )
    time.sleep(10)
    reported = {
        report["bindings"]["s"]
        for report in cluster.http(0, "reports?rule=paid&limit=500&chains=false")[1]["reports"]
    }
    due = [key for key, at, unused in cluster.unpaid("payments") if began < at < ended]
    found = sum(key in reported for key in due)
    say(
        "%d silent nodes: the monitors take %.0f%% of a core and skip %d times; %d of %d violations are reported"
        % (len(nodes(cluster, "silent")), 100 * cpu / (ended - began), skips, found, len(due))
    )
    return cpu / (ended - began), found, len(due)


with PaymentsCluster(SIZE, "512m", jvm="") as cluster:
    cluster.start()
    cluster.require_ready()
    cluster.apply(RULES)
    with open(cluster.work / "my.rules", "w") as file:
        file.write(RULES)
    for fleet in range(1, FLEETS + 1):
        simulator = cluster.spawn(
            [
                cluster.program,
                "sim",
                "--cluster",
                cluster.addresses(),
                "--credentials",
                cluster.keys / "admin",
                "--nodes",
                "400",
                "--rate",
                "400",
                "--seconds",
                "600",
                "--rules",
                cluster.work / "my.rules",
                "--truth",
                cluster.work / f"truth-{fleet}",
            ],
            "sim",
        )
        wait_for(
            lambda: len(status(cluster)["nodes"]) >= 400 * fleet or simulator.poll() is not None,
            240,
            2,
        )
        if simulator.poll() is not None:
            give_up("\n".join(cluster.output("sim")))
        time.sleep(3)
        os.killpg(simulator.pid, signal.SIGKILL)
        wait_for(lambda: not nodes(cluster, "live"), 60, 2)
        say("fleet %d was killed; %d nodes are silent" % (fleet, len(nodes(cluster, "silent"))))
        if CONTROL:
            declare_gone(cluster)
    cluster.application("payments", 0)
    cpu, found, due = measure(cluster)
    print(
        "%.0f%% of a core for a few messages a second, and %d of %d violations reported"
        % (100 * cpu, found, due)
    )
    sys.exit(1 if found < due else 0)
