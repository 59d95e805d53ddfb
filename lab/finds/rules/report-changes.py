#!/usr/bin/env python3
"""record-4. Reports are acknowledged while one member is silent. When it returns, late checking
changes their chains, though none of them gains a match.

CONTROL=1 lets that member's agent run.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULES = """
rule not-paid-first {
  when any receives Release(k: k)
  must not be preceded by any receives Pay(k: k) within 5s
}
"""
KEYS = [f"order-{number}" for number in range(10)]
BARE = ["-Dbare=true"]

with FleetRun(RULES) as run:
    dock = run.start("dock", 0, options=BARE)
    till = run.start("till", 1, options=BARE)
    till.wait_for("up", 2)
    desk = f"desk:shop@{run.address(0)}"
    till.tell(f"first Hop@{desk}")
    dock.wait_for("got Hop")
    time.sleep(8)
    agent = till.agent_pid()
    send_signal(agent, 0 if CONTROL else signal.SIGSTOP)
    till.tell("\n".join(f"{key} Book@own:till Pay@{desk} Release@own:dock" for key in KEYS))
    first, _ = run.settle(8)
    send_signal(agent, signal.SIGCONT)
    last, _ = run.settle(15)

if len(first) < len(KEYS):
    give_up("the reports did not come")
later = {report["id"]: report for report in last}
changed = [
    (len(report["events"]), len(later[report["id"]]["events"]))
    for report in first
    if later[report["id"]] != report and later[report["id"]]["matches"] == report["matches"]
]
print(f"Of {len(first)} reports, {len(changed)} changed with no new match. Events: {changed}")
sys.exit(1 if changed else 0)
