#!/usr/bin/env python3
"""
Promise (docs/teams.md): "An edit that makes the clause start afresh leaves it unmarked."

Under 0.6.0 a rule covers only a test order, and its group is muted. After the upgrade, the rule's
`when` is changed to cover only the real orders. One of those ships unpaid. Its report must alert.

CONTROL=1 runs the present release from the start. The script needs root.
"""

import sys

sys.dont_write_bytecode = True
from chores import MuteRig
from harness.script import CONTROL

RULE = """rule paid {
  when Yard sends Ship(order: o) where o %s "test"
  must be preceded by Yard sends Pay(order: o) within 2s
}
"""

with MuteRig(1) as rig:
    present = rig.program, rig.home
    if not CONTROL:
        rig.use_release("0.6.0")
    rig.begin(RULE % "==")
    rig.start_harbour()
    rig.report_of("test", "ship")
    rig.mark("mute", rig.get(0, "groups")[0]["id"])
    rig.upgrade(present)
    rig.run("rules", "apply", rig.file("real.rules", RULE % "!="))
    triage = rig.report_of("real", "ship").get("triage")
print("The real order's report", f"is {triage}" if triage else "alerts")
sys.exit(1 if triage else 0)
