#!/usr/bin/env python3
"""
Promise (docs/teams.md): after `groups reopen ID`, the group's new reports "alert as usual".

A rule wants a Weigh (clause 1) and a Pay (clause 2). The group of a missing Weigh is muted, the
clauses are swapped, and an order ships unpaid. The operator reopens the id that was muted. Unless
that is refused, or some group still shows the mute, the next missing Weigh must alert.

CONTROL=1 leaves the unpaid order out. The script needs root.
"""

import sys

sys.dont_write_bytecode = True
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
    rig.mark("mute", group)
    rig.apply(RULE % (PAID + WEIGHED))
    if not CONTROL:
        rig.report_of("unpaid", "weigh ship")
    refused = rig.run("groups", "reopen", group).returncode
    shown = "muted" in rig.run("reports", "--groups").text.lower()
    triage = rig.report_of("unweighed-again", "pay ship").get("triage")
print("After the reopening, the report", f"is {triage}" if triage else "alerts")
sys.exit(1 if triage and not (refused or shown) else 0)
