#!/usr/bin/env python3
"""K16b: all five monitors restart under a running application, three of them with wall clocks that
were stepped by STEP (+1h). The cluster's time must go on as before, and the gaps must stay near the
outage. CONTROL=1 leaves the clocks alone. K16c sets REBOOT=1: the machines have also rebooted.
K16d also sets ALL=1: all five clocks were stepped."""

import glob
import os
import sys
import time
from datetime import datetime

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.payments import PaymentsCluster

LIBRARY = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or give_up("it needs libfaketime")
STEPPED = {
    "LD_PRELOAD": LIBRARY[0],
    "FAKETIME": os.environ.get("STEP", "+1h"),
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
}
WINDOW = 2
SLACK = 10


def unix(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


with PaymentsCluster() as cluster:
    cluster.start()
    cluster.require_ready()
    cluster.apply(
        "rule paid { when Dock sends Release(shipment: s)"
        f" must be preceded by Payment sends Ack(shipment: s) within {WINDOW}s }}"
    )
    cluster.application("payments", 0)
    wait_for(lambda: cluster.http(4, "status")[1].get("reports"), 60, 0.5) or give_up(
        "no report came"
    )
    time.sleep(3)
    down = time.time()
    cluster.kill_in_turn(*range(5))
    if os.environ.get("REBOOT"):
        for note in cluster.work.glob("monitor-*/time"):
            note.write_text("an-earlier-boot " + note.read_text().split(" ", 1)[1])
    cluster.start([0, 1, 2], environment=None if CONTROL else STEPPED)
    cluster.start([3, 4], environment=STEPPED if os.environ.get("ALL") and not CONTROL else None)
    cluster.require_ready()
    up = time.time()
    time.sleep(25)
    code, status = cluster.http(4, "status")
    code == 200 or give_up("there is no status")
    moved = unix(status["now"]) - time.time()
    gaps = [it["gap"] for it in cluster.http(4, "gaps?keys=false&chains=false")[1]["changes"]]
far = 0
for gap in gaps:
    begin, end = unix(gap["from"]), unix(gap["to"]) if gap.get("to") else float("inf")
    say(f"gap from {begin - down:.1f} to {end - down:.1f}: {gap['reason']}")
    far += begin < down - WINDOW - SLACK or end > up + WINDOW + SLACK
print(
    f"After an outage of {up - down:.0f} s the cluster's time has moved by {moved:.1f} s,"
    f" and {far} gaps reach far from the outage"
)
sys.exit(1 if abs(moved) > 2 or far else 0)
