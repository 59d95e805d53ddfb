#!/usr/bin/env python3
"""
Two running monitors are replaced. A firewall drops what is sent to the ledger's port of the first
successor, so it can never vote. That must not keep the second one out. CONTROL=1 drops nothing.
It needs root, for a network namespace of its own.
"""

import os
import subprocess
import sys

sys.dont_write_bytecode = True
import time

from harness.script import CONTROL, PORT, say, wait_for
from harness.setups.upkeep import PAID, Rig

if "OPERATOR_OWN_NETWORK" not in os.environ:
    os.environ["OPERATOR_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
if subprocess.check_output(["ip", "-o", "link", "show", "up"]):
    sys.exit(print("this is not a fresh network namespace, so the run shows nothing") or 2)
for command in ("link set lo up", "rule add pref 100 lookup local", "rule del pref 0"):
    subprocess.run(["ip", *command.split()], check=True)
if not CONTROL:
    rule = f"rule add pref 10 ipproto tcp dport {PORT + 4 * 5 + 2} blackhole"
    subprocess.run(["ip", *rule.split()], check=True)


def voters(rig):
    return [it["name"] for it in (rig.status() or {}).get("monitors", []) if it["voter"]]


with Rig() as rig:
    old = rig.members
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.await_ready(old, 60, "steady")
    time.sleep(10)
    for one, other in ((1, 5), (2, 6)):
        rig.run("monitors", "replace", rig.address(one), rig.address(other))
    rig.start([5], cluster=old + [5, 6])
    wait_for(lambda: rig.get(5, "status"), 60)
    time.sleep(8)
    rig.start([6], cluster=old + [5, 6])
    began = time.time()
    voted = wait_for(lambda: rig.address(6) in voters(rig), 120)
    say("the voters are", voters(rig))
    rig.run("status")
    rig.show_problems()
print(f"The second successor has {'its' if voted else 'no'} vote after {time.time() - began:.0f} s")
sys.exit(0 if voted else 1)
