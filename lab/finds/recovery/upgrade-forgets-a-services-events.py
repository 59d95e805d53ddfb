#!/usr/bin/env python3
"""
Under 0.8.0 two services have the same kinds of actor, and one, a nightly job, has exited. After the
upgrade `rules apply --strict` must still take the job's file, which is installed already.
CONTROL=1 keeps the job running through the upgrade.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    new = rig.home, rig.program
    rig.use_release("0.8.0")
    rig.start()
    rig.require_ready()
    job = rig.app("nightly", 1000, ",service=nightly")
    rig.app("shop", 500000, ",service=shop")
    time.sleep(5)
    words = (
        "rules",
        "apply",
        rig.file("job.rules", 'applies to service "nightly"\n' + PAID),
        "--strict",
    )
    if rig.run(*words).returncode:
        give_up("0.8.0 refused the file")
    if not CONTROL:
        job.exit()
    rig.stop()
    rig.home, rig.program = new
    rig.start()
    rig.require_ready()
    rig.app("shop-2", 900000, ",service=shop")
    time.sleep(8)
    refused = rig.run(*words).returncode
print("the installed file is refused" if refused else "the file is taken")
sys.exit(1 if refused else 0)
