#!/usr/bin/env python3
"""
A webhook has long since taken all reports. A restart of all monitors must not post them all again.
It is a race, so there are up to 15 restarts. CONTROL=1 restarts only a monitor that does not lead.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.feeds import Receiver, leader
from harness.script import CONTROL, PORT, say
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    receiver = Receiver(PORT + 95)
    options = ["--webhook", receiver.url]
    rig.start(options=options)
    rig.require_ready()
    rig.apply(PAID)
    app = rig.app("shop", 1000)
    time.sleep(8)
    app.exit()
    time.sleep(15)
    taken = len(set(receiver.ids))
    receiver.ids.clear()
    for restarts in range(1, 16):
        which = [(leader(rig) + 1) % len(rig.members)] if CONTROL else rig.members
        rig.stop(which)
        rig.start(which, options=options)
        rig.require_ready()
        time.sleep(2)
        say("restart", restarts, "posted", len(receiver.ids), "reports")
        if receiver.ids:
            break
if not taken:
    sys.exit(print("there is no report, so the run shows nothing") or 2)
print(f"after {restarts} restarts the webhook got {len(receiver.ids)} of {taken} reports again")
sys.exit(1 if receiver.ids else 0)
