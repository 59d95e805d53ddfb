#!/usr/bin/env python3
"""A JVM that joins late gets no gap for a rule that was switched off or removed just before it joined.

Promises: every violation has a report or a gap (the brief). "A JVM that runs before it reaches a monitor
says so, and that time is a gap" (docs/losses.md, docs/tutorial.md).

A JVM cannot reach the monitors at its start, here because its agent's process is frozen. It breaks three
rules that are on. Ten seconds later one is switched off and one is renamed. The JVM then joins, and the
first is switched on again. The violations of all three need a gap. CONTROL=1 makes the same changes after
the JVM has joined.
"""

import sys
import time

from five_monitors import Run, agents_of, freeze_agent, wake_agent

from harness.script import CONTROL, give_up, wait_for
from harness.setups.fleet import missed

NAMES = "left-alone", "switched", "renamed"
RULES = "".join(f"rule {name} {{ never any receives Close(k: k) }}\n" for name in NAMES)
KEYS = [f"order-{number}" for number in range(20)]


def join(run, member):
    wake_agent(member)
    wait_for(lambda: len(run.ask("status")["nodes"]) == 2, 60) or give_up("the JVM did not join")
    run.settle(3)


with Run(RULES) as run:
    run.member("dock", 0).wait_for("up")
    till = run.member("till", 1, seed=1)
    wait_for(lambda: agents_of(till), 60, 0.002)
    time.sleep(0.05)
    freeze_agent(till)
    till.wait_for("up")
    if len(run.ask("status")["nodes"]) > 1:
        give_up("the JVM joined before its agent's process was frozen")
    till.tell("\n".join(f"{key} Close@own:till" for key in KEYS))
    till.wait_for("got Close", len(KEYS))
    run.settle(10)
    if CONTROL:
        join(run, till)
    run.ask("switches", {"scope": "rule", "name": "switched", "on": False})
    run.apply(RULES.replace("renamed", "new-name"))
    time.sleep(2)
    join(run, till)
    run.ask("switches", {"scope": "rule", "name": "switched", "on": True})
    run.settle(11)
    reports, gaps = run.reports(), run.gaps()
    silent = {name: len(missed(run, reports, gaps, name, "Close", KEYS)) for name in NAMES}

for gap in gaps:
    print("gap", gap["from"], gap["to"], gap["rules"], gap.get("nodes"), gap["reason"])
print(f"Of {len(KEYS)} violations of each rule, these have neither a report nor a gap: {silent}")
sys.exit(1 if any(silent.values()) else 0)
