#!/usr/bin/env python3
"""Applications are killed while the ledger's port stalls for a second, and then the monitors die.

A successor shares the spool folder. CONTROL=1 kills the monitors before the applications.
It needs root, for a network namespace of its own.
"""

import sys

sys.dont_write_bytecode = True
import os
import signal
import subprocess
import time

from harness.script import CONTROL, PORT, say
from harness.setups.upkeep import PAID, Rig

if os.environ.get("IN_NAMESPACE") != "1":
    os.environ["IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])


def ip(*lines):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


ip("link set lo up", "rule add pref 1000 lookup local", "rule del pref 0")
with Rig() as rig:
    spool = rig.work / "spool"
    stall = [f"pref 10 ipproto tcp dport {PORT + 4 * index + 2} blackhole" for index in rig.members]
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    apps = [rig.app(f"shop-{number}", 1000, f",spool={spool}") for number in range(3)]
    time.sleep(8)
    ip(*(f"rule add {rule}" for rule in stall))
    if CONTROL:
        rig.stop(how=signal.SIGKILL)
    for app in apps:
        app.process.kill()
    time.sleep(1)
    rig.stop(how=signal.SIGKILL)
    time.sleep(11)
    ip(*(f"rule del {rule}" for rule in stall))
    say("spool files that are left:", len(list(spool.iterdir())))
    rig.start()
    rig.require_ready()
    rig.app("successor", 2000, f",spool={spool}")
    time.sleep(25)
    states = {node["name"]: node["state"] for node in rig.status()["nodes"]}
    say(states)
    rig.show_gaps()
    silent = sum(states[app.name] == "silent" for app in apps)
print(f"{silent} of {len(apps)} killed nodes stay silent, with a gap that stays open")
sys.exit(1 if silent else 0)
