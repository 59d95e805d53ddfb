#!/usr/bin/env python3
"""`monitors recover` from two disks that lag, with no backup: operator-1 and -4 by another way.

Two JVMs start while those two monitors are down. CONTROL=1 starts them before.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import signal
import time

from harness.script import CONTROL
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    if not CONTROL:
        rig.stop([3, 4])
    job, shop = rig.app("job", 1000), rig.app("shop", 2000)
    time.sleep(3)
    if CONTROL:
        rig.stop([3, 4])
    time.sleep(8)
    job.exit()
    time.sleep(5)
    rig.stop(how=signal.SIGKILL)
    for index in (0, 1, 2):
        shutil.rmtree(rig.data(index))
    rig.start([0, 3, 4])
    rig.recover("--without", rig.addresses([1, 2]))
    rig.require_ready()
    time.sleep(25)
    rig.show_gaps()
    results = [rig.check(app) for app in (job, shop)]
silent, total = (sum(result[name] for result in results) for name in ("silent", "violations"))
if not total:
    sys.exit(print("checkedThrough did not move, so the run shows nothing") or 2)
print(f"{silent} of {total} violations before checkedThrough have no report and no gap")
sys.exit(1 if silent else 0)
