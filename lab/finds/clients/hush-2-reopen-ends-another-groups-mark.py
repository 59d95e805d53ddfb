#!/usr/bin/env python3
"""
Promise (docs/teams.md): after `groups resolve ID`, the group's new reports "alert as `regressed`".
A mark "holds only for its own clause, and follows it to another number".

A rule wants a Weigh (clause 1) and a Pay (clause 2). The group of a missing Weigh is resolved, and
the clauses are swapped. An order ships unpaid, and that bug is muted and reopened. The next missing
Weigh must become `regressed`.

CONTROL=1 leaves the reopening out. The script needs root.
"""

import sys
import time

sys.dont_write_bytecode = True
sys.path += ["lab/finds/recovery"]
from chores import MuteRig
from harness.script import CONTROL

WEIGHED = "  must be preceded by Yard sends Weigh(order: o) within 2s\n"
PAID = "  must be preceded by Yard sends Pay(order: o) within 2s\n"
RULE = "rule ready {\n  when Yard sends Ship(order: o)\n%s}\n"

with MuteRig(1) as rig:
    rig.begin(RULE % (WEIGHED + PAID))
    rig.start_harbour()
    rig.report_of("unweighed", "pay ship")
    group = rig.get(0, "groups")[0]["id"]
    rig.mark("resolve", group)
    rig.apply(RULE % (PAID + WEIGHED))
    rig.report_of("unpaid", "weigh ship")
    rig.mark("mute", group)
    if not CONTROL:
        rig.mark("reopen", group)
    again = rig.report_of("unweighed-again", "pay ship")["id"]
    rig.require_checked(time.time() + 35)
    (triage,) = [it.get("triage") for it in rig.listed("reports") if it["id"] == again]
print("The resolved bug's new report is", triage or "an ordinary one")
sys.exit(0 if triage == "regressed" else 1)
