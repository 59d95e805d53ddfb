#!/usr/bin/env python3
"""
Promise (docs/deployment.md): a patched container that "runs for --join-seconds with [no node], its
whole run is a loss".

The chart has applications in the namespaces `staging` and `shop`. Somebody deletes `staging`. Then
a container in `shop` breaks a rule while its agent reaches no monitor. That must be a gap.

CONTROL=1 deletes no namespace. See witnessed.py for what it needs.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.processes import launch
from harness.script import CONTROL, say
from witnessed import WitnessedRig

with WitnessedRig() as rig:
    rig.begin("staging", "shop")
    controller = ["kube-controller-manager", "--controllers=namespace", "--secure-port=0"]
    controller += ["--leader-elect=false", f"--kubeconfig={rig.kubernetes.config}"]
    rig.processes.append(launch(controller, rig.work / "controller.log"))
    rig.start_witness()
    rig.app("healthy", 0)
    if not CONTROL:
        rig.kubernetes.kubectl("delete", "namespace", "staging", "--timeout=90s")
        say("the namespace staging is deleted")
    time.sleep(25)
    missed = rig.missed_from_now(rig.start_unheard("shop", "unheard"))
sys.exit(1 if missed else 0)
