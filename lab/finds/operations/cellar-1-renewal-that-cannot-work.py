#!/usr/bin/env python3
"""
Renews the monitors' certificate, and kills the leader once status and the metrics look well.
The other four must go on, with either certificate, and the fifth must return.
Or else status must have named the cause, and it must exit with that, and return once it has a good renewal.
The argument is p521 or ed25519 for a key of that kind, or old-key to copy cert.pem alone.
CONTROL=1 copies a whole renewal with a P-256 key.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import time

from authority import P256, OwnAuthority
from harness.script import CONTROL, say

KEYS = {"p521": "EC -pkeyopt ec_paramgen_curve:P-521", "ed25519": "ed25519"}
case = "whole" if CONTROL else sys.argv[1]


def has_refused(monitor):
    cause = "is not the key of" if case == "old-key" else "a monitor's key must be"
    was_told = cause in (status.get("warning") or "")
    return was_told and rig.monitors[monitor].poll() and cause in rig.log_of(monitor)


with OwnAuthority() as rig:
    rig.begin()
    rig.await_ready(path="steady")
    rig.renew("monitor", KEYS.get(case, P256))
    if case == "old-key":
        shutil.copy(rig.issued / "monitor/cert.pem", rig.keys / "monitor")
    else:
        rig.hand_out("monitor")
    time.sleep(20)
    status = rig.status()
    if not status:
        print("no monitor answers after the renewal")
        sys.exit(1)
    say("problem:", status.get("problem"), "warning:", status.get("warning"))
    say("days left:", rig.days_left("certificate"))
    leader = next(it["name"] for it in status["monitors"] if it["leader"])
    dead = [it for it in rig.members if rig.address(it) == leader]
    rig.kill(*dead)
    time.sleep(5)
    goes_on = bool(rig.await_ready(limit=45))
    rig.start(dead)
    is_back = bool(rig.await_ready(limit=60))
    if not is_back and has_refused(*dead):
        rig.renew("monitor", P256)
        rig.hand_out("monitor")
        rig.start(dead)
        is_back = bool(rig.await_ready(limit=60))
    rig.show_problems()
print(f"four monitors went on: {goes_on}; all five serve after its restart: {is_back}")
sys.exit(0 if goes_on and is_back else 1)
