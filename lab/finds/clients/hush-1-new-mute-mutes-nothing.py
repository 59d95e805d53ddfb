#!/usr/bin/env python3
"""
Promise (docs/teams.md): after `groups mute ID`, the group's new reports "alert nobody", and
"switching the rule off and on keeps its marks".

An order ships unpaid under 0.6.0. After the upgrade, the rule is switched off and on, and its file
gets a comment. Then the group is muted. The next unpaid order's report must be quiet.
With the argument `before`, the mute, the switch and the comment all come before the upgrade.

CONTROL=1 leaves the switch out. The script needs root.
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
BEFORE = sys.argv[1:] == ["before"]


def switch_and_comment(rig: MuteRig) -> None:
    for state in () if CONTROL else ("off", "on"):
        if rig.run(state, "rule", "paid").returncode:
            give_up("the switch was refused")
    if rig.run("rules", "apply", rig.file("noted.rules", "# Ask the yard.\n" + RULE)).returncode:
        give_up("the edit was refused")


with MuteRig(1) as rig:
    present = rig.program, rig.home
    rig.use_release("0.6.0")
    rig.begin(RULE)
    rig.start_harbour()
    rig.report_of("first", "ship")
    group = rig.get(0, "groups")[0]["id"]
    if BEFORE:
        rig.mark("mute", group)
        switch_and_comment(rig)
    rig.upgrade(present)
    if not BEFORE:
        switch_and_comment(rig)
        rig.mark("mute", group)
    rig.run("reports", "--groups")
    triage = rig.report_of("second", "ship").get("triage")
    rig.run("reports", "--groups")
    if [it["id"] for it in rig.get(0, "groups")] != [group]:
        give_up("the second report joined another group")
print("The muted group's report", f"is {triage}" if triage else "alerts")
sys.exit(0 if triage == "muted" else 1)
