#!/usr/bin/env python3
"""
Promise (the brief): every violation is reported or lies under a gap. docs/recovery.md: after a
restore each running JVM joins as a new node, and "the time until then is a gap".

A JVM with a `spool` folder starts after the backup. The cluster is restored at new addresses, so
that JVM reaches no monitor. It breaks a rule ten times, and is then restarted with the new
addresses and the same folder. Each violation needs a report or a gap.

CONTROL=1 restores at the old addresses. The script needs root, for a mount namespace.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import time

from harness.reports import covers_node, covers_time
from harness.script import CONTROL, say
from harness.setups.upkeep import PAID
from steps import StepsRig

KEYS = range(10, 20)

with StepsRig(5) as rig:
    rig.begin(PAID)
    rig.back_up()
    app = rig.steps("shop")
    time.sleep(5)
    rig.require_report(app, 1)
    rig.lose_all_disks()
    without = [] if CONTROL else ["--without", rig.addresses()]
    rig.members = rig.members if CONTROL else list(range(5, 10))
    shutil.copytree(rig.work / "backup", rig.data(rig.members[0]) / "ledger")
    rig.start()
    rig.recover(*without)
    rig.require_ready()
    time.sleep(20)
    broken_at = time.time()
    for key in KEYS:
        app.tell(f"release {key}")
    say("broke the rule")
    time.sleep(10)
    app.exit()
    successor = rig.steps("shop")
    rig.require_checked(time.time() + 30)
    rig.nodes()
    rig.show_gaps()
    say("the successor's warnings:", successor.warnings())
    flagged = any(
        covers_time(gap, broken_at, 1) and covers_node(gap, "shop") for gap in rig.listed("gaps")
    )
    missed = set() if flagged else set(KEYS) - rig.reported()
print(f"{len(missed)} of {len(KEYS)} violations have neither a report nor a gap")
sys.exit(1 if missed else 0)
