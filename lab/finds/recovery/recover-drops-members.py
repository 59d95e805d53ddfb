#!/usr/bin/env python3
"""
A cluster of six loses its majority, and is recovered without two voters from three intact disks. Both are then started again,
as docs/recovery.md allows. CONTROL=1 has five monitors.
"""

import sys

sys.dont_write_bytecode = True
import signal

from harness.script import CONTROL
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.members = list(range(5 if CONTROL else 6))
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.stop([2, 3, 4], signal.SIGKILL)
    rig.start([2])
    if not rig.recover("--without", rig.addresses([3, 4])):
        sys.exit(2)
    rig.require_ready()
    rig.start([3, 4])
    back = rig.await_ready(limit=45)
    rig.show_problems()
print("the lost monitors", "have their places" if back else "do not all come back")
sys.exit(0 if back else 1)
