#!/usr/bin/env python3
"""A peer with no agent gets no gap if the node that knows it is silent for longer than the log.

Promise: a peer with no agent is "a gap, from its handshake until it is removed" (docs/recording.md).

The agent of `dock` is paused. Meanwhile `old`, which has no agent, joins its cluster, breaks a rule
and leaves. The log keeps two minutes, and the agent wakes after 145 s with all of `dock`'s records.
CONTROL=1 wakes it after 60 s.
"""

import sys
import time

sys.dont_write_bytecode = True
from five_monitors import Run, freeze_agent, wake_agent

from harness.script import CONTROL
from harness.setups.fleet import missed

RULES = "rule no-release {\n  never any receives Release(k: k)\n}\n"
KEYS = [f"order-{number}" for number in range(20)]

with Run(RULES, "--log-minutes", 2) as run:
    dock = run.member("dock", 0)
    dock.wait_for("up")
    run.settle()
    freeze_agent(dock)
    wake_at = time.time() + (60 if CONTROL else 145)
    time.sleep(2)
    old = run.member("old", 1, agent=None)
    old.wait_for("up", 2)
    time.sleep(4)
    old.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    old.wait_for("got Release", len(KEYS))
    time.sleep(4)
    old.tell("leave")
    old.wait_for("ended")
    time.sleep(max(0, wake_at - time.time()))
    wake_agent(dock)
    run.settle(12)
    gaps = run.gaps()
    silent = missed(run, run.reports(), gaps, "no-release", "Release", KEYS)

for gap in gaps:
    print(gap["from"], gap["to"], gap.get("nodes"), gap["reason"])
print(f"Of {len(KEYS)} violations on the member with no agent, {len(silent)} lie under no gap")
sys.exit(1 if silent else 0)
