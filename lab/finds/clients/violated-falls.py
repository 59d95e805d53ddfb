#!/usr/bin/env python3
"""
Monitors and a JVM are killed while rules are being broken, and the batch logs are lost. The replay
cannot decide the latest reported triggers again, and `violated` must still count them.
CONTROL=1 leaves the logs. RELEASE=0.4.0 runs that release, of which OLD_040 may name a checkout.
"""

import sys

sys.dont_write_bytecode = True
import os
import shutil
import signal
import time

from harness.feeds import fetch
from harness.script import CONTROL, say
from harness.setups.upkeep import PAID, Rig

# Every flow breaks the second.
RULES = (
    PAID
    + """rule not-released {
  never Dock sends Release(id: s)
}
"""
)

with Rig() as rig:
    if "RELEASE" in os.environ:
        rig.use_release(os.environ["RELEASE"])
    rig.start()
    rig.require_ready()
    rig.apply(RULES)
    app = rig.app("shop", 1000)
    time.sleep(15)
    app.signal(signal.SIGKILL)
    rig.stop(how=signal.SIGKILL)
    for index in [] if CONTROL else rig.members:
        shutil.rmtree(rig.data(index) / "log")
    rig.start()
    rig.require_ready()
    app = rig.app("successor", 5000)
    time.sleep(10)
    app.exit()
    time.sleep(15)
    counts = {rule["name"]: rule["counts"] for rule in fetch(rig, 0, "status")["rules"]}
    stored = [report["rule"] for report in rig.listed("reports")]

if len(set(stored)) < 2:
    sys.exit(print("a rule has no report, so the run shows nothing") or 2)
for name, of_rule in counts.items():
    numbers = {kind: of_rule[kind] for kind in ("triggers", "held", "violated", "unchecked")}
    say(name, numbers, stored.count(name), "reports")
sys.exit(any(of_rule["violated"] != stored.count(name) for name, of_rule in counts.items()))
