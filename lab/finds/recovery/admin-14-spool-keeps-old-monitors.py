#!/usr/bin/env python3
"""
Promise (docs/losses.md): a killed container "loses no send and no receive". Each agent with its spool
folder, and `causeline spool`, looks there once a second, and one of them ships its records.

`causeline spool` watches a tmpfs folder. The monitor that it was given is replaced, which the running
agent follows by itself. The container is then killed, and a successor starts with the new address.
Within 30 s one of the two must have shipped the dead node's records and ended it.

CONTROL=1 does not run `causeline spool`. The script needs root, for namespaces of its own.
"""

import sys

sys.dont_write_bytecode = True
import signal
import time
from pathlib import Path

from harness.network import own_namespaces
from harness.processes import launch, sh
from harness.script import CONTROL, give_up, wait_for
from harness.setups.upkeep import PAID, Rig

own_namespaces(["--mount"])
sh("mount -t tmpfs -o size=256m tmpfs /dev/shm")
spool = Path("/dev/shm/spool")
spool.mkdir()

with Rig() as rig:
    rig.members = [0]
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    if not CONTROL:
        rig.processes.append(launch(rig.admin_command("spool", spool), rig.work / "spool.out"))
    first = rig.app("first", 1000, f",spool={spool}", container=True)
    rig.start([1])
    if rig.run("monitors", "replace", rig.address(0), rig.address(1)).returncode:
        give_up("the replacement was refused")
    names = lambda: [it["name"] for it in (rig.get(1, "status") or {"monitors": []})["monitors"]]
    if not wait_for(lambda: names() == [rig.address(1)] and rig.get(1, "ready"), 120):
        give_up("the replacement did not end")
    rig.stop([0])
    rig.members = [1]
    time.sleep(12)
    state = lambda: [it["state"] for it in rig.status()["nodes"] if it["name"] == "first"][-1]
    if state() != "live":
        give_up("the running agent did not follow")
    first.signal(signal.SIGKILL)
    time.sleep(3)
    rig.app("successor", 5000, f",spool={spool}", container=True)
    wait_for(lambda: state() == "gone", 30)
    time.sleep(3)
    last = state()
    still_open = sum(not gap["to"] for gap in rig.listed("gaps"))
print(
    f"30 s after its successor started, the killed node is {last}, and {still_open} gaps are open"
)
sys.exit(0 if last == "gone" and not still_open else 1)
