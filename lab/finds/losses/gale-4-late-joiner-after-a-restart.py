#!/usr/bin/env python3
"""After an edit and a restart, a late joiner puts a rule's whole past under a gap on all nodes.

Promise: a JVM that ran unheard touches other nodes' triggers only "for concurrency and for windows
that only `until` closes" (docs/losses.md), so time that read as healthy stays so.

Twenty payments hold on `dock`. Then `till` starts, and reaches no monitor. The rule is edited, the
monitors restart, and `till` joins. The payments must have no gap. CONTROL=1 leaves the restart out.
"""

import sys
import time

sys.dont_write_bytecode = True
from five_monitors import Run, agents_of, freeze_agent, wake_agent

from harness.script import CONTROL, give_up, wait_for
from harness.setups.fleet import missed

RULES = """
rule booked {
  when any receives Pay(k: k)
  must be preceded by any receives Book(k: k) within 3s
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with Run(RULES) as run:
    dock = run.member("dock", 0)
    dock.wait_for("up")
    run.settle()
    dock.tell("\n".join(f"{key} Book@own:dock Pay@own:dock" for key in KEYS))
    dock.wait_for("got Pay", len(KEYS))
    run.settle(5)
    if len(missed(run, [], run.gaps(), "booked", "Pay", KEYS)) < len(KEYS):
        give_up("the payments did not read as healthy")
    till = run.member("till", 1, seed=1)
    wait_for(lambda: agents_of(till), 60, 0.002)
    time.sleep(0.05)
    freeze_agent(till)
    till.wait_for("up")
    if len(run.ask("status")["nodes"]) > 1:
        give_up("the JVM joined before its agent's process was frozen")
    run.apply(RULES.replace("3s", "4s"))
    run.settle(12)
    if not CONTROL:
        run.stop()
        run.start()
        run.await_ready()
    wake_agent(till)
    wait_for(lambda: len(run.ask("status")["nodes"]) == 2, 60) or give_up("the JVM did not join")
    run.settle(8)
    reports, gaps = run.reports(), run.gaps()
    needless = len(KEYS) - len(missed(run, reports, gaps, "booked", "Pay", KEYS))

for gap in gaps:
    print("gap", gap["from"], gap["to"], gap["rules"], gap.get("nodes"), gap["cause"])
print(f"{needless} of {len(KEYS)} payments from before that JVM's start have a gap")
sys.exit(1 if needless else 0)
