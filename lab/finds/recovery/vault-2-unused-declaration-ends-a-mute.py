#!/usr/bin/env python3
"""
Promise (docs/teams.md): a muted group's new reports "alert nobody". Only an edit that makes the
clause start afresh ends a mark, and "switching the rule off and on keeps its marks".

Under 0.6.0 a group is muted. The file then declares the kind `Pay` for another rule, and the muted
rule, which names only a message `Pay`, is switched off and on. After the upgrade its report must be quiet.

CONTROL=1 calls the kind `Payer`. The script needs root.
"""

import sys

sys.dont_write_bytecode = True
from chores import MuteRig
from harness.script import CONTROL, give_up

KIND = "Payer" if CONTROL else "Pay"
RULE = """rule paid {
  when Yard sends Ship(order: o)
  must be preceded by Yard sends Pay(order: o) within 2s
}
"""
OTHER = f'actor {KIND} = name "pay-*"\nrule sound {{ never {KIND} fails }}\n'

with MuteRig(1) as rig:
    present = rig.program, rig.home
    rig.use_release("0.6.0")
    rig.begin(RULE)
    rig.start_harbour()
    rig.report_of("first", "ship")
    group = rig.get(0, "groups")[0]["id"]
    rig.mark("mute", group)
    if rig.run("rules", "apply", rig.file("shop.rules", RULE + OTHER)).returncode:
        give_up("the edit was refused")
    for state in "off", "on":
        if rig.run(state, "rule", "paid").returncode:
            give_up("the switch was refused")
    rig.upgrade(present)
    triage = rig.report_of("second", "ship").get("triage")
    rig.run("reports", "--groups")
    if [it["id"] for it in rig.get(0, "groups")] != [group]:
        give_up("the second report joined another group")
print("The muted group's report", f"is {triage}" if triage else "alerts")
sys.exit(0 if triage == "muted" else 1)
