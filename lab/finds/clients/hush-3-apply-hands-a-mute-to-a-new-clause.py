#!/usr/bin/env python3
"""
Promise (docs/teams.md): "An edit that makes the clause start afresh leaves it unmarked."

Under 0.6.0 a rule covers only a test order. Its group is muted, its report is deleted, and the
rule's `when` is changed to cover only the real orders. After the upgrade, the same file is applied
again. A real order ships unpaid. Its report must alert.

CONTROL=1 does not apply the file again. The script needs root.
"""

import sys

sys.dont_write_bytecode = True
sys.path += ["lab/finds/recovery"]
from chores import MuteRig
from harness.script import CONTROL, give_up

RULE = """rule paid {
  when Yard sends Ship(order: o) where o %s "test"
  must be preceded by Yard sends Pay(order: o) within 2s
}
"""

with MuteRig(1) as rig:
    present = rig.program, rig.home
    rig.use_release("0.6.0")
    rig.begin(RULE % "==")
    rig.start_harbour()
    report = rig.report_of("test", "ship")
    rig.mark("mute", rig.get(0, "groups")[0]["id"])
    if rig.run("reports", "delete", report["id"]).returncode or rig.apply(RULE % "!=").returncode:
        give_up("the deletion or the edit was refused")
    rig.upgrade(present)
    if not CONTROL and rig.apply(RULE % "!=").returncode:
        give_up("the same file was refused")
    triage = rig.report_of("real", "ship").get("triage")
print("The real order's report", f"is {triage}" if triage else "alerts")
sys.exit(1 if triage else 0)
