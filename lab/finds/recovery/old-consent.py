#!/usr/bin/env python3
"""A monitor without a vote remembers `monitors recover` for good. CONTROL=1 restarts it after the recovery."""

import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.payments import PaymentsCluster

RULES = "rule paid {\n  when Dock sends Release(shipment: s)\n  must be preceded by Payment sends Ack(shipment: s) within 2s\n}\n"
SPARE = 5


def report_ids(cluster):
    code, page = wait_for(
        lambda: (answer := cluster.http(0, "reports?limit=500&chains=false"))[0] == 200 and answer,
        60,
        0.5,
    ) or give_up("the reports cannot be read")
    return {report["id"] for report in page["reports"]}


def problem(cluster, monitor):
    return cluster.http(monitor, "status")[1].get("problem") or ""


with PaymentsCluster(6) as cluster:
    cluster.start()
    cluster.require_ready()
    cluster.apply(RULES)

    say("First incident: three disks are lost for good, and the operator recovers.")
    cluster.kill_in_turn(0, 1, 2)
    for monitor in (0, 1, 2):
        shutil.rmtree(cluster.data(monitor))
    cluster.start([0, 1, 2])
    wait_for(
        lambda: all("may have been lost" in problem(cluster, monitor) for monitor in range(6)),
        180,
        0.5,
    ) or give_up("the cluster did not wait for the operator")
    say("status:", problem(cluster, 0))
    # The command tells the monitors one by one, until the recovery is over. In this order the sixth is always told.
    cluster.command("monitors", "recover", order=[SPARE, 0, 1, 2, 3, 4])
    cluster.require_ready()
    if CONTROL:
        cluster.kill(SPARE)
        cluster.start([SPARE])
        cluster.require_ready()
    say("The cluster is healthy again. Two monitors go down, and reports are acknowledged.")
    cluster.kill_in_turn(3, 4)
    cluster.require_ready()
    application = cluster.application("payments", 0)
    wait_for(lambda: len(report_ids(cluster)) >= 10, 120, 0.5) or give_up("no report came")
    cluster.end(application)
    time.sleep(5)
    acknowledged = report_ids(cluster)

    say(
        "Second incident: the three restart before their volumes are mounted. Nobody runs a command."
    )
    cluster.kill_in_turn(0, 1, 2)
    for monitor in (0, 1, 2):
        os.rename(cluster.data(monitor), f"{cluster.data(monitor)}.volume")
    cluster.start([0, 1, 2, 3, 4])
    wait_for(
        lambda: all(problem(cluster, monitor) or cluster.ready(monitor) for monitor in range(6)),
        120,
        0.5,
    )
    went_on = wait_for(cluster.ready, 75, 0.5)
    say("the cluster went on by itself" if went_on else "the cluster waits: " + problem(cluster, 0))

    say("The volumes are mounted, intact, and the three are started again.")
    cluster.kill_in_turn(0, 1, 2)
    for monitor in (0, 1, 2):
        shutil.rmtree(cluster.data(monitor))
        os.rename(f"{cluster.data(monitor)}.volume", cluster.data(monitor))
    cluster.start([0, 1, 2])
    cluster.require_ready()
    time.sleep(15)
    lost = acknowledged - report_ids(cluster)
    print("%d of %d acknowledged reports were lost" % (len(lost), len(acknowledged)))
    sys.exit(1 if lost or went_on else 0)
