#!/usr/bin/env python3
"""
A group is resolved. While two monitors are down the bug comes back, and the group is `regressed`.
The other three are lost, and the operator recovers. When a lost monitor has handed those reports
in, the group must be `regressed` again.
CONTROL=1 has the bug come back before the two monitors go down.
"""

import collections
import json
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.upkeep import PAID
from left_out import Recovered

with Recovered() as rig:

    def states() -> list[str]:
        groups = rig.administer("reports", "--groups", "--json").stdout.splitlines()
        return [(json.loads(it).get("mark") or {}).get("state") for it in groups]

    def break_the_rule(first: int) -> None:
        before = rig.report_ids()
        app = rig.app("shop", first)
        if not wait_for(lambda: len(rig.report_ids() - before) > 2, 90, 2):
            give_up("no report came")
        app.exit()

    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    break_the_rule(1000)
    time.sleep(3)
    for group in rig.get(0, "groups"):
        rig.run("groups", "resolve", group["id"])
    if not CONTROL:
        rig.fall_behind()
    break_the_rule(5000)
    time.sleep(20)
    if not wait_for(lambda: "regressed" in states(), 60, 2):
        give_up(f"the group did not regress: {states()}")
    regressed = {it["id"] for it in rig.listed("reports") if it.get("triage") == "regressed"}
    say(len(regressed), "reports are regressed, and the groups are", states())
    if CONTROL:
        rig.fall_behind()
    rig.lose_and_recover()
    say("after the recovery the groups are", states())
    rig.come_back(1)
    if not wait_for(lambda: not regressed - rig.report_ids(), 90, 2):
        give_up("the reports did not come back")
    right = wait_for(lambda: "regressed" in states(), 30, 3)
    say("triage:", dict(collections.Counter(it.get("triage") for it in rig.listed("reports"))))
    rig.run("reports", "--groups")
    print(f"With {len(regressed)} regressed reports in the ledger, the groups are {states()}")
sys.exit(0 if right else 1)
