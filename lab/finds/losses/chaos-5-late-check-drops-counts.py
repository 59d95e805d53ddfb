#!/usr/bin/env python3
"""Late checking takes a rule's held triggers out of its counts, if the rule was switched off and on.

Promises: a rule's counts "also go on through `off` and `on`" (docs/language.md), and `status` "counts each
trigger once" (docs/alerts.md).

An unrelated batch job falls silent. Meanwhile 300 triggers on `dock` hold, and are counted. The rule is
switched off and on, and the job returns. CONTROL=1 has the job return before the switch.
"""

import sys
import time

from five_monitors import Run, freeze_agent, wake_agent

from harness.script import CONTROL, give_up

RULES = """
rule paid-first { when any receives Release(k: k) must be caused by any receives Pay(k: k) within 5s }
"""
FLOWS = 300

with Run(RULES) as run:
    dock, job = run.member("dock", 0), run.member("job", 1, seed=1)
    dock.wait_for("up")
    job.wait_for("up")
    run.settle(3)
    freeze_agent(job)
    time.sleep(6)
    for number in range(FLOWS):
        dock.tell(f"order-{number} Pay@own:till Release@own:dock")
        time.sleep(0.01)
    run.settle(3)
    before = run.counts("paid-first")
    if before["held"] != FLOWS:
        give_up(f"the flows did not hold: {before}")
    if CONTROL:
        wake_agent(job)
        run.settle(6)
    for on in (False, True):
        run.ask("switches", {"scope": "rule", "name": "paid-first", "on": on})
        time.sleep(2)
    wake_agent(job)
    run.settle(8)
    time.sleep(6)
    after = run.counts("paid-first")

print(f"The counts were {before}, and after late checking they are {after}")
sys.exit(1 if after != before else 0)
