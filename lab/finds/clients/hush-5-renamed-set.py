#!/usr/bin/env python3
"""
Promise (docs/teams.md): moving a rule to another set keeps its marks.

The group of an unpaid order is muted. Its set is cleared, and the same file is applied under another
name. The next unpaid order's report must be quiet.

CONTROL=1 leaves the set alone. The script needs root.
"""

import sys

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
    rig.mark("mute", rig.get(0, "groups")[0]["id"])
    if not CONTROL and (
        rig.run("rules", "clear").returncode
        or rig.run("rules", "apply", rig.file("docks.rules", RULE), "--set", "docks").returncode
    ):
        give_up("the move was refused")
    triage = rig.report_of("second", "ship").get("triage")
print("The muted group's report", f"is {triage}" if triage else "alerts")
sys.exit(0 if triage == "muted" else 1)
