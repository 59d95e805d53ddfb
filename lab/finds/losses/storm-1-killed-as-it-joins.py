#!/usr/bin/env python3
"""A container that is killed just as it joins gets no gap for all the time in which it ran unheard.

Promises: every violation has a report or a gap (the brief). A JVM that ran before it reached a monitor
puts that time under a gap, and with a `spool` folder so does one that never gets that far (docs/losses.md).

A JVM cannot reach the monitors at its start, here because its agent's process is frozen. It breaks one rule,
and races with another node. Ten seconds later it joins, and is killed before its first batch. Its note is gone
by then, and the neighbour that shares its `spool` folder ends the node before it counts as silent.
CONTROL=1 kills it three seconds later.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from five_monitors import Run, agents_of, freeze_agent, wake_agent

from harness.script import CONTROL, give_up, wait_for
from harness.setups.fleet import missed

RULES = """
rule no-close { never any receives Close(k: k) }
rule no-race {
  when any receives Pay(k: k)
  must not be concurrent with any receives Close(k: k) within 2s
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with Run(RULES) as run:
    spool = run.work / "spool"
    dock = run.member("dock", 0, f",spool={spool}")
    dock.wait_for("up")
    run.settle(6)
    till = run.member("till", 1, f",spool={spool}", seed=1)
    wait_for(lambda: agents_of(till), 60, 0.002)
    time.sleep(0.05)
    freeze_agent(till)
    till.wait_for("up")
    if len(run.ask("status")["nodes"]) > 1:
        give_up("the JVM joined before its agent's process was frozen")
    till.tell("\n".join(f"{key} Close@own:till" for key in KEYS))
    dock.tell("\n".join(f"{key} Pay@own:dock" for key in KEYS))
    till.wait_for("got Close", len(KEYS))
    run.settle(10)
    wake_agent(till)
    if not wait_for(lambda: len(list(spool.glob("*.spool"))) == 2, 60, 0.001):
        give_up("the JVM did not join")
    time.sleep(3 if CONTROL else 0)
    till.signal(signal.SIGKILL)
    run.settle(15)
    reports, gaps = run.reports(), run.gaps()
    silent = {
        rule: len(missed(run, reports, gaps, rule, trigger, KEYS))
        for rule, trigger in (("no-close", "Close"), ("no-race", "Pay"))
    }
    print("The story of one race says", run.verdicts(KEYS[0], "no-race"))

for gap in gaps:
    print("gap", gap["from"], gap["to"], gap["rules"], gap.get("nodes"), gap["reason"])
print(f"Of {len(KEYS)} violations of each rule, these have neither a report nor a gap: {silent}")
sys.exit(1 if any(silent.values()) else 0)
