#!/usr/bin/env python3
"""
Promise (docs/deployment.md): a patched container that "runs for --join-seconds with [no node], its
whole run is a loss".

After a backup, a container starts whose agent reaches no monitor. The witness says so, and a gap
opens. The cluster is restored while the container and the witness run on. The container's later
violations must still lie under a gap.

CONTROL=1 restarts the monitor with its own disk. See witnessed.py for what it needs.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, wait_for
from witnessed import WitnessedRig

with WitnessedRig() as rig:
    rig.begin("shop")
    rig.start_witness()
    rig.app("healthy", 0)
    rig.back_up(0)
    unheard = rig.start_unheard("shop", "unheard")
    if (
        not wait_for(lambda: rig.status()["openGaps"], 60)
        or "No agent" not in rig.witness_log.read_text()
    ):
        give_up("the container had no gap before the restore")
    if CONTROL:
        rig.stop(how=signal.SIGKILL)
        rig.start()
        rig.require_ready()
    else:
        rig.lose_all_disks()
        rig.restore(0)
    time.sleep(25)
    missed = rig.missed_from_now(unheard)
    rig.show_gaps()
sys.exit(1 if missed else 0)
