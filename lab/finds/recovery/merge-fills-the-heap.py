#!/usr/bin/env python3
"""
Three monitors are lost, and the operator recovers from two disks. One of the three then returns
with 1,100 acknowledged reports that only it has, each with a chain of about 1,000 events, which is
the documented limit. It must hand them in. CONTROL=1 makes the chains 20 events long.
HEAP (384m) is each monitor's heap.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness.java import javac
from harness.processes import launch
from harness.script import CONTROL, FINDS, give_up, say, wait_for
from harness.setups.upkeep import PAID
from left_out import Recovered

FLOWS, HOPS = 1100, 10 if CONTROL else int(os.environ.get("HOPS", "500"))

with Recovered() as rig:
    rig.jvm = f"-Xmx{os.environ.get('HEAP', '384m')} -XX:TieredStopAtLevel=1"
    rig.class_path = javac(rig.libraries, rig.work / "classes", FINDS / "recovery/Relay.java")

    def stored() -> int:
        return max((rig.get(it, "status") or {}).get("reports", 0) for it in rig.monitors)

    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.fall_behind()
    app = launch([*rig.java("shop", ""), "Relay", FLOWS, HOPS, 30], rig.work / "app.out")
    rig.processes.append(app)
    app.wait()
    wait_for(lambda: stored() >= FLOWS, 90, 1)
    acknowledged = stored()
    one = rig.get(0, "reports?limit=1")["reports"][0]
    say(acknowledged, "reports are acknowledged; the last has", len(one["events"]), "events")
    if acknowledged < 1000 or any(it.poll() is not None for it in rig.monitors.values()):
        give_up("the monitors did not store the reports")
    rig.lose_and_recover()
    say("the cluster now has", stored(), "reports")
    if stored() > 100:
        give_up("the recovery lost too few")
    deaths = 0
    for _ in range(3):
        rig.come_back(1)
        wait_for(lambda: stored() >= acknowledged or rig.monitors[1].poll() is not None, 70, 1)
        code = rig.monitors[1].poll()
        say(
            "monitor 1",
            "runs;" if code is None else f"has exited with {code};",
            stored(),
            "reports",
        )
        if code is None:
            break
        deaths += 1
        say("its last words:", rig.log_of(1).splitlines()[-1][:200])
    missing = acknowledged - stored()
    say("warning:", rig.get(3, "status").get("warning"))
print(
    f"The returning monitor died {deaths} times, and {missing} of {acknowledged} reports were not handed in"
)
sys.exit(1 if deaths or missing > 0 else 0)
