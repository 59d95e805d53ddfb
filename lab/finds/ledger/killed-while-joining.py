#!/usr/bin/env python3
"""A monitor that dies while it rejoins keeps all others from rejoining. CONTROL=1 kills it once it is ready."""

import glob
import os
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.payments import PaymentsCluster

SIZE = int(os.environ.get("MONITORS", "5"))
PATIENCE = 90


def leader_of(cluster):
    monitors = cluster.http(0, "status")[1].get("monitors", [])
    return next((at for at, one in enumerate(monitors) if one.get("leader")), None)


def has_heard_leader(meta):
    try:
        with open(meta) as text:
            return "term=0" not in text.read()
    except OSError:
        return False


def restart_and_kill(cluster, monitor):
    """Restarts a monitor, and kills it when the leader has begun to bring it up to date."""
    metas = f"{cluster.data(monitor)}/ledger/logs/*/*/current/raft-meta"
    before = set(glob.glob(metas))
    cluster.kill(monitor)
    cluster.start([monitor])
    fresh = wait_for(lambda: set(glob.glob(metas)) - before, 180, 0.01) or give_up(
        "the monitor did not start"
    )
    wait_for(lambda: any(map(has_heard_leader, fresh)), 90, 0.001) or give_up(
        "the leader did not call"
    )
    if CONTROL:
        cluster.require_ready(monitor)
    cluster.kill(monitor)


def read_on(cluster, monitor):
    """Five reads a second stand for a dashboard, or for the entries that any running application causes."""
    while True:
        cluster.http(monitor, "reports?limit=1")
        time.sleep(0.2)


with PaymentsCluster(SIZE) as cluster:
    cluster.start()
    cluster.require_ready()
    leader = leader_of(cluster)
    threading.Thread(target=read_on, args=(cluster, leader), daemon=True).start()
    victim, bystander, *others = [monitor for monitor in range(SIZE) if monitor != leader]
    say("monitor %d leads" % leader)
    for attempt in range(1 if CONTROL else 3):
        restart_and_kill(cluster, victim)
        say(
            "monitor %d was killed %s, and is started again"
            % (victim, "when ready" if CONTROL else "while it rejoined")
        )
        cluster.start([victim])
        wait_for(lambda: cluster.http(victim, "ready")[0], 180, 0.5) or give_up(
            "the monitor did not start"
        )
        began = time.time()
        if not wait_for(lambda: cluster.ready(victim), PATIENCE, 0.5):
            break
        say(
            "it was ready %.0f s after it opened its port; monitor %s leads"
            % (time.time() - began, leader_of(cluster))
        )
    else:
        print("0 monitors were kept out")
        sys.exit(0)
    say("after %d s it still says: %s" % (PATIENCE, cluster.http(victim, "ready")[1]["error"]))
    status = cluster.http(leader, "status")[1]
    say(
        "the leader's status has the problem %r and the warning %r"
        % (status.get("problem"), status.get("warning"))
    )
    if others:
        cluster.kill(bystander)
        cluster.start([bystander])
        wait_for(lambda: cluster.http(bystander, "ready")[0], 180, 0.5)
        wait_for(lambda: cluster.ready(bystander), 45, 0.5)
        say("monitor %d was restarted once, in the ordinary way" % bystander)
    out = [monitor for monitor in range(SIZE) if not cluster.ready(monitor)]
    waited = time.time() - began
    say("these run and are not ready:", out)
    if others:
        cluster.kill(others[0])
        time.sleep(30)
        serving = [
            monitor for monitor in cluster.monitors if cluster.http(monitor, "reports")[0] == 200
        ]
        say(
            "monitor %d was killed; 30 s later, of the four that run, these serve reports: %s"
            % (others[0], serving)
        )
        say(cluster.http(leader, "status")[1].get("problem"))
    print("%d monitors were kept out, the first for %.0f s" % (len(out), waited))
    sys.exit(1)
