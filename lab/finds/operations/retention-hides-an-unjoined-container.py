#!/usr/bin/env python3
"""
Promise (docs/deployment.md): a patched container that "runs for --join-seconds with [no node], its
whole run is a loss". "While no witness runs, a deleted pod and all but a container's last two runs
are missed", and so not one that still runs.

While no witness runs, a container starts whose agent reaches no monitor, and another node exits.
Two hours later `retention --nodes 1h` has deleted that node, and a witness starts. The container
still runs, and its violations must from then on lie under a gap.

CONTROL=1 sets no retention. libfaketime stands for the two hours. See witnessed.py for its needs.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness.later import clock_ahead, require_later, restart_later
from harness.script import CONTROL, give_up, say, wait_for
from witnessed import WitnessedRig

with WitnessedRig() as rig:
    rig.begin("shop")
    other = rig.app("other", 0)
    unheard = rig.start_unheard("shop", "unheard")
    time.sleep(3)
    other.exit()
    wait_for(lambda: [it["state"] for it in rig.status()["nodes"]] == ["exited"], 20)
    restart_later(rig, 7200)
    require_later(rig, 7200)
    if not CONTROL:
        rig.run("retention", "--nodes", "1h", quiet=True)
        if not wait_for(lambda: not rig.status()["nodes"], 90):
            give_up("the node was not deleted")
    os.environ.update(clock_ahead(7200))
    rig.start_witness()
    for name in clock_ahead(7200):
        del os.environ[name]
    if not wait_for(lambda: "No agent" in rig.witness_log.read_text(), 60):
        give_up(rig.witness_log.read_text())
    say("the witness says:", rig.witness_log.read_text().splitlines()[-1])
    flagged = wait_for(lambda: rig.status()["openGaps"], 30)
    say("nodes:", [(it["name"], it["state"]) for it in rig.status()["nodes"]])
    rig.show_gaps()
    if unheard.process.poll() is not None:
        give_up("the container has ended")
print("the running container has", "an open gap" if flagged else "no node and no open gap")
sys.exit(0 if flagged else 1)
