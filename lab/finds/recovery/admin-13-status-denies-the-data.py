#!/usr/bin/env python3
"""
Promise (docs/paged.md, docs/commands.md): with no majority, `status` shows why nothing is
acknowledged. What it says beside that must be true.

A cluster has a rule, a node and reports. All five monitors stop, and four start again. `status` may
give the stored figures, or say that it does not know them. It must not say that there are none.

CONTROL=1 starts all five.
"""

import sys

sys.dont_write_bytecode = True
import re
import time

from harness.script import CONTROL, give_up, wait_for
from harness.setups.upkeep import PAID, Rig

DENIALS = ["^0 reports", "^No application has connected", "^No rules are installed"]

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    shop = rig.app("shop", 1000)
    time.sleep(8)
    shop.exit()
    stored = len(rig.listed("reports")) or give_up("there was no report")
    rig.stop()
    rig.start(range(5 if CONTROL else 4))
    if not wait_for(lambda: all(rig.get(it, "status") for it in rig.monitors), 90):
        give_up("the monitors did not start")
    if CONTROL:
        rig.require_ready()
    time.sleep(10)
    text = rig.run("status").text
said = [it for it in DENIALS if re.search(it, text, re.MULTILINE)]
print(f"The disks hold 1 rule, 1 node and {stored} reports. `status` denies {len(said)} of those 3")
sys.exit(1 if said else 0)
