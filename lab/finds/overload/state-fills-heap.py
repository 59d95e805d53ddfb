#!/usr/bin/env python3
"""Remembered events fill the heap long before --state-size. CONTROL=1 gives the rules a window, so that they forget."""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say
from harness.setups.payments import PaymentsCluster

SIZE = int(os.environ.get("MONITORS", "1"))
RATE = int(os.environ.get("RATE", "8000"))
PAYMENTS = int(os.environ.get("PAYMENTS", "1200000")) * SIZE
RULES = "".join(
    "rule paid-%s {\n  when Dock sends Release(%s: s)\n  must be preceded by Payment sends Ack(%s: s)%s\n}\n"
    % (field, field, field, " within 2s" if CONTROL else "")
    for field in ("shipment", "payment", "invoice", "order")
)


def figures(cluster):
    """Each monitor's state, its megabytes of state, and its skips."""
    for monitor in cluster.monitors:
        code, status = cluster.http(monitor, "status", timeout=3)
        if code == 200:
            return [
                (
                    one["state"],
                    one["figures"].get("stateBytes", 0) >> 20,
                    one["figures"].get("skipsTotal"),
                )
                for one in status["monitors"]
            ]
    return []


with PaymentsCluster(SIZE, os.environ.get("HEAP", "256m"), jvm="") as cluster:
    cluster.start()
    cluster.require_ready()
    cluster.apply(RULES)
    cluster.application("payments", RATE)
    exits, most, paid = [], 0, 0
    while paid < PAYMENTS and len(exits) < 3 * SIZE:
        time.sleep(8)
        paid = cluster.unpaid("payments")[-1][2]
        now = figures(cluster)
        most = max([most] + [megabytes for state, megabytes, skips in now])
        say(paid, "payments:", now)
        # As a supervisor would.
        for monitor, process in list(cluster.monitors.items()):
            if process.poll() is not None:
                exits.append(paid)
                say(
                    "monitor %d exited with code %d: %s"
                    % (monitor, process.returncode, cluster.log_of(monitor).splitlines()[-1])
                )
                cluster.start([monitor])
    print(
        "%d exits, at these numbers of payments: %s; the largest state was %d MB of the 16384 allowed"
        % (len(exits), exits, most)
    )
    sys.exit(1 if exits else 0)
