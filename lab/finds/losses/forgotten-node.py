#!/usr/bin/env python3
"""A node that returns after retention has forgotten it is never checked again. CONTROL=1 sets no retention.

It needs libfaketime, with which one restart of the monitor stands for two hours.
"""

import datetime
import glob
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.payments import PaymentsCluster

RULE = "rule %s {\n  never Dock sends Release(shipment: s)\n}\n"
HOURS = 2
LIBRARY = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or give_up(
    "libfaketime is not installed"
)
LATER = {
    "LD_PRELOAD": LIBRARY[0],
    "FAKETIME": "+%dh" % HOURS,
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
}


def states(cluster):
    return [
        node["state"] for node in cluster.http(0, "status")[1].get("nodes", [{"state": "unknown"}])
    ]


def seconds(text):
    moment = datetime.datetime.strptime(text[:19], "%Y-%m-%dT%H:%M:%S").replace(
        tzinfo=datetime.timezone.utc
    )
    return moment.timestamp() - 3600 * HOURS


with PaymentsCluster(1) as cluster:
    cluster.start()
    cluster.require_ready()
    cluster.apply(RULE % "first")
    if not CONTROL:
        cluster.command("retention", "--nodes", "1h")
    application = cluster.application("payments", 0)
    wait_for(lambda: cluster.http(0, "status")[1].get("reports"), 60, 0.5) or give_up(
        "no report came"
    )
    os.killpg(application.pid, signal.SIGSTOP)
    wait_for(lambda: states(cluster) == ["silent"], 60, 0.5) or give_up(
        "the node did not fall silent"
    )
    # The monitor closes a silent connection after 20 s. Until then its refusal would wait in the node's socket.
    time.sleep(22)
    cluster.command("nodes", "gone", "payments")
    cluster.apply(RULE % "second")
    cluster.kill(0)
    # With this file the monitor would see that only its wall clock has moved.
    (cluster.data(0) / "time").unlink(missing_ok=True)
    cluster.start(environment=LATER)
    cluster.require_ready()
    wait_for(lambda: states(cluster) == [], 15, 0.5)
    say("two hours later the nodes are", states(cluster))
    os.killpg(application.pid, signal.SIGCONT)
    time.sleep(10)
    began = time.time()
    time.sleep(30)
    status = cluster.http(0, "status")[1]
    say("40 s after the node has woken, the nodes are", states(cluster))
    say(
        "the agent says:",
        [line for line in cluster.output("payments") if line.startswith("causeline")][-1:],
    )
    reported = {
        report["bindings"]["s"]
        for report in cluster.http(0, "reports?rule=second&limit=500&chains=false")[1]["reports"]
    }
    gaps = [
        change["gap"] for change in cluster.http(0, "gaps?limit=500&chains=false")[1]["changes"]
    ]
    due = [
        (key, at)
        for key, at, unused in cluster.unpaid("payments")
        if began < at < seconds(status["checkedThrough"]) - 1
    ]
    missed = [
        key
        for key, at in due
        if key not in reported
        and not any(
            "second" in gap["rules"]
            and seconds(gap["from"]) - 1 <= at
            and (not gap["to"] or at <= seconds(gap["to"]) + 2)
            for gap in gaps
        )
    ]
    due or give_up("checkedThrough did not move")
    print(
        "%d of %d violations before checkedThrough have no report and no gap"
        % (len(missed), len(due))
    )
    sys.exit(1 if missed else 0)
