#!/usr/bin/env python3
"""A short silence is never checked late, because its copy expires with that of a long one.

Promise: the records of a silent node that returns are checked late, unless they have left `log/` or
the state has no room (docs/monitors.md, Late checking).

The log keeps two minutes, and `yard` is lost for good. After 85 s the agent of `dock` is paused for
55 s, and `dock` breaks a rule. Meanwhile the agent of `till` is paused for 7 s. Each violation must get
its report. CONTROL=1 leaves `till` alone.
"""

import sys
import time

from five_monitors import Run, freeze_agent, lose_machine, wake_agent

from harness.reports import reported
from harness.script import CONTROL, give_up

RULES = "rule no-release {\n  never any receives Release(k: k)\n}\n"
KEYS = [f"order-{number}" for number in range(20)]

with Run(RULES, "--log-minutes", 2) as run:
    dock, till, yard = (run.member(it, n, seed=n) for n, it in enumerate(("dock", "till", "yard")))
    for member in run.programs:
        member.wait_for("up")
    run.settle()
    lose_machine(yard)
    time.sleep(85)
    freeze_agent(dock)
    time.sleep(2)
    dock.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    time.sleep(18)
    if not CONTROL:
        freeze_agent(till)
    time.sleep(7)
    wake_agent(till)
    time.sleep(28)
    wake_agent(dock)
    run.settle(12)
    lacking = set(KEYS) - reported(run.reports(), "no-release")
    if not run.verdicts(KEYS[0], "no-release"):
        give_up("the log lacks the violations' records")

print(f"Of {len(KEYS)} violations whose records are in the log, {len(lacking)} have no report")
sys.exit(1 if lacking else 0)
