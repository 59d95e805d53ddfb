#!/usr/bin/env python3
"""A spool folder holds the file of a node that retention has forgotten, and that of another.

CONTROL=1 sets no retention. It needs libfaketime.
"""

import sys

sys.dont_write_bytecode = True
import signal
import time

from harness.later import require_later, restart_later
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.upkeep import PAID, Rig


def states(rig):
    return {node["name"]: node["state"] for node in rig.status()["nodes"]}


with Rig() as rig:
    spool = rig.work / "spool"
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    if not CONTROL:
        rig.run("retention", "--nodes", "1h", quiet=True)
    first = rig.app("first", 1000, f",spool={spool}")
    time.sleep(2)
    first.signal(signal.SIGKILL)
    wait_for(lambda: states(rig) == {"first": "silent"}, 30)
    rig.run("nodes", "gone", "first")
    rig.apply(PAID.replace("3s", "4s"))
    restart_later(rig, 7200)
    require_later(rig, 7200)
    wait_for(lambda: not states(rig), 15)
    say("two hours later:", states(rig))
    if states(rig) and not CONTROL:
        give_up("retention has not forgotten the node, so the run shows nothing")
    second = rig.app("second", 2000, f",spool={spool}")
    time.sleep(4)
    third = rig.app("third", 3000, f",spool={spool}")
    time.sleep(4)
    second.signal(signal.SIGKILL)
    # A folder lists its files in any order, so several are killed.
    others = [rig.app(f"other-{number}", number * 1000, f",spool={spool}") for number in (4, 5, 6)]
    time.sleep(3)
    for app in others:
        app.signal(signal.SIGKILL)
    time.sleep(30)
    after = states(rig)
    after.get("third") == "live" or give_up("the surviving node is not live")
    say(after, sorted(file.name for file in spool.iterdir()), third.warnings())
    silent = list(after.values()).count("silent")
print(f"{silent} of 4 killed nodes are still silent, with their spool files unsent")
sys.exit(1 if silent else 0)
