#!/usr/bin/env python3
"""
Promise (docs/teams.md): after `groups resolve ID`, the group's new reports "alert as `regressed`,
and the group says so too". A mark "outlasts the deletion of the group's reports".

The group of an unpaid order is resolved. Another order ships unpaid, and its report is deleted at
once. The group must become `regressed`.

CONTROL=1 keeps the report. The script needs root.
"""

import sys
import time

sys.dont_write_bytecode = True
sys.path += ["lab/finds/recovery"]
from chores import MuteRig
from harness.script import CONTROL, give_up

RULE = """rule paid {
  when Yard sends Ship(order: o)
  must be preceded by Yard sends Pay(order: o) within 2s
}
"""

with MuteRig(1) as rig:
    rig.begin(RULE)
    rig.start_harbour()
    rig.report_of("first", "ship")
    rig.mark("resolve", rig.get(0, "groups")[0]["id"])
    again = rig.report_of("again", "ship")["id"]
    if not CONTROL and rig.run("reports", "delete", again).returncode:
        give_up("the deletion was refused")
    rig.require_checked(time.time() + 35)
    state = rig.get(0, "groups")[0]["mark"]["state"]
print("The group is", state)
sys.exit(0 if state == "regressed" else 1)
