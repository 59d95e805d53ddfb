#!/usr/bin/env python3
"""
Promise (docs/recovery.md): "One or two are down, paused or cut off | Goes on | Start them".

Two monitors are killed at the same moment. One is started again, and later comes to lead, since
leaders are restarted. The second is then started, with its disk as it was. It must rejoin.

CONTROL=1 kills the two 3 s apart, so that their ledgers end at different entries.
"""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.feeds import fetch
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.upkeep import PAID, Rig

PATIENCE = int(os.environ.get("PATIENCE", "60"))


def leader(rig: Rig) -> int:
    def ask() -> list[int]:
        return [
            it
            for it in rig.monitors
            for one in fetch(rig, it, "status")["monitors"]
            if one["leader"] and one["name"] == rig.address(it)
        ]

    return (wait_for(ask, 30) or give_up("there is no leader"))[0]


with Rig() as rig:
    rig.jvm += os.environ.get("MORE_JVM", "")
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.app("shop", 0)
    time.sleep(3)
    # Among equals, the last by name is elected.
    second, *_, first = [it for it in rig.members if it != leader(rig)]
    if CONTROL:
        rig.kill(first)
        time.sleep(3)
        rig.kill(second)
    else:
        rig.kill(first, second)
    say("killed monitors", first, "and", second)
    time.sleep(2)
    rig.start([first])
    rig.require_ready()
    say("monitor", first, "is back")
    time.sleep(45)
    for _ in range(4):
        old = leader(rig)
        if old == first:
            break
        rig.stop([old], signal.SIGTERM)
        rig.require_ready()
        time.sleep(2)
        rig.start([old])
        rig.require_ready()
        say("restarted the leader,", old, "and now", leader(rig), "leads")
    else:
        give_up("the first monitor never came to lead")
    rig.start([second])
    say("started monitor", second)
    rejoined = rig.await_ready([second], PATIENCE)
    if leader(rig) != first:
        give_up("the leader changed")
    rig.show_problems()
    if not rejoined and os.environ.get("AGAIN"):
        rig.stop([second])
        rig.start([second])
        say("after another restart it is ready:", bool(rig.await_ready([second], 30)))
print(f"monitor {second} " + ("rejoined" if rejoined else f"is still out after {PATIENCE} s"))
sys.exit(0 if rejoined else 1)
