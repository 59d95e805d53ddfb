#!/usr/bin/env python3
"""A takeover soon after a node falls silent calls the triggers beside it "checked late, none left".

Promises: a gap gains `checkedLate` once its time has been checked after all, with the number of
triggers that stay unchecked (docs/reports.md), and `held` is said only if it is true whatever the
monitors did not see (docs/semantics.md, section 3; docs/trace.md).

The node `till` closes orders and then has `dock` release them, which breaks a `must not`. Its records
never reach the monitors, and it is then lost for good. One monitor is killed 7 s into the silence.
No late check ever runs, and none could decide these triggers. So their stories must say `unchecked`
or `suspect`, and no gap of theirs may say that none is left. CONTROL=1 kills no monitor.
"""

import collections
import sys
import time

from five_monitors import Run, freeze_agent, lose_machine

from harness.script import CONTROL, give_up

RULES = """
show k
rule not-after-close {
  when any receives Release(k: k)
  must not be preceded by any receives Close(k: k) within 5s
}
"""
KEYS = [f"order-{number}" for number in range(100)]

with Run(RULES) as run:
    dock, till = run.member("dock", 0), run.member("till", 1)
    dock.wait_for("up", 2)
    till.tell(f"first Close@own:till Release@{run.desk(0)}")
    run.await_ready(path="steady")
    run.settle(6)
    if run.verdicts("first", "not-after-close") != ["violated"]:
        give_up("the flow does not break the rule")
    freeze_agent(till)
    for key in KEYS:
        till.tell(f"{key} Close@own:till Release@{run.desk(0)}")
        time.sleep(0.04)
    dock.wait_for("got Release", 1 + len(KEYS))
    lose_machine(till)
    time.sleep(3)
    if not CONTROL:
        run.kill(next(it for it in run.members if it != run.leader()))
    run.settle(18)
    time.sleep(3)
    said = collections.Counter(it for key in KEYS for it in run.verdicts(key, "not-after-close"))
    keyed = [gap for gap in run.gaps() if gap.get("keys")]
    counts = run.counts("not-after-close")

if sum(said.values()) < len(KEYS):
    give_up(f"the stories have only these verdicts: {dict(said)}")
untrue = sum(left == 0 for gap in keyed for left in gap.get("checkedLate", {}).values())
print(f"The rule's counts: {counts}. The stories' verdicts: {dict(said)}")
print(
    f"Of {len(KEYS)} violations that no monitor could see, {said['held']} have a story that says held,"
    f" and {untrue} key ranges of their gaps say that late checking left nothing unchecked"
)
sys.exit(1 if said["held"] or untrue else 0)
