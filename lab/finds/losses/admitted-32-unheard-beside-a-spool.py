#!/usr/bin/env python3
"""A JVM that never reaches the monitors leaves no gap, even if the next JVM has its `spool` folder.

Every violation is reported or lies in a gap (docs/promises.md, 2).

A shop is started with a wrong port for its monitor, breaks the rule for 10 s, and exits. It is started again with the
right port and the same `spool` folder, as in one pod. The first could have left word there, as it does for `gate`. Its
violations must have a gap. CONTROL=1 gives the first the right port too.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
os.environ.setdefault("MONITORS", "1")
from harness.script import CONTROL, give_up
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    spool, members = f",spool={rig.work / 'spool'}", rig.members
    rig.members = members if CONTROL else [20]  # Nothing listens on that monitor's port.
    first = rig.app("shop", 1000, spool)
    rig.members = members
    time.sleep(10)
    first.exit()
    second = rig.app("shop", 2000, spool)
    time.sleep(30)
    result = rig.check(first)
    if not rig.check(second)["reported"]:
        give_up("the second run was not checked")
    rig.show_gaps()
print(
    f"{result['silent']} of {result['violations']} violations of the first run have no report and no gap"
)
sys.exit(1 if result["silent"] else 0)
