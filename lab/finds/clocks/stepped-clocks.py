#!/usr/bin/env python3
"""K16: all five monitors restart under a running application, after three wall clocks were set back
by an hour. CONTROL=1 leaves the clocks alone."""

import glob
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, wait_for
from harness.setups.payments import PaymentsCluster

LIBRARY = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or give_up("it needs libfaketime")
STEPPED = {
    "LD_PRELOAD": LIBRARY[0],
    "FAKETIME": "-1h",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
}


def reports(cluster):
    return cluster.http(4, "status")[1].get("reports", 0)


with PaymentsCluster() as cluster:
    cluster.start()
    cluster.require_ready()
    cluster.apply(
        "rule paid { when Dock sends Release(shipment: s)"
        " must be preceded by Payment sends Ack(shipment: s) within 2s }"
    )
    cluster.application("payments", 0)
    wait_for(lambda: reports(cluster), 60, 0.5) or give_up("no report came")
    cluster.kill_in_turn(*range(5))
    cluster.start([0, 1, 2], environment=None if CONTROL else STEPPED)
    cluster.start([3, 4])
    cluster.require_ready()
    time.sleep(40)
    before = reports(cluster)
    time.sleep(30)
    found = reports(cluster) - before
print(f"{found} reports from 40 to 70 s after the restart, for one violation a second")
sys.exit(0 if found >= 25 else 1)
