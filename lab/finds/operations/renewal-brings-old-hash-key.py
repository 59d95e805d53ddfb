#!/usr/bin/env python3
"""The hash key is changed as documented. Later the agents' certificate is renewed as documented.

CONTROL=1 leaves out the renewal.
"""

import sys

sys.dont_write_bytecode = True
import base64
import os
import shutil
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import PAID, SecureRig


def run_shop(rig, name, first):
    """Returns how many of a new JVM's violations were reported, and how many there were."""
    before = len(rig.listed("reports"))
    app = rig.app(name, first)
    time.sleep(10)
    app.exit()
    time.sleep(8)
    say("the agent says:", app.warnings())
    return len(rig.listed("reports")) - before, sum(bad for _, bad, _ in app.flows())


with SecureRig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply("hash field id\n" + PAID)
    rig.app("old-key", 1000).exit()
    (rig.issued / "agent/hash.key").write_bytes(base64.b64encode(os.urandom(32)))
    rig.hand_out("agent")
    app = rig.app("new-key", 2000)
    rig.run("off", "rule", "paid")
    rig.run("on", "rule", "paid")
    time.sleep(6)
    app.exit()
    time.sleep(5)
    if not CONTROL:
        shutil.rmtree(rig.issued / "agent")
        rig.issue()
        rig.hand_out("agent")
    reported, violations = run_shop(rig, "next-deploy", 3000)
print(f"{violations - reported} of {violations} violations after the next deploy were not reported")
sys.exit(1 if reported < violations else 0)
