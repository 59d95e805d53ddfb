#!/usr/bin/env python3
"""A silent node breaks a rule with a Pay that is no cause, and then returns with its records.

A report that holds a match must not say that its pattern has never matched. CONTROL=1 leaves the
node alone.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be caused by any receives Pay(k: k) within 10s
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with FleetRun(RULES) as run:
    node = run.start("dock", 0, options=["-Dbare=true"])
    node.wait_for("up")
    time.sleep(5)
    agent = node.agent_pid()
    if not CONTROL:
        send_signal(agent, signal.SIGSTOP)
    time.sleep(2)
    node.tell("\n".join(f"{key} Pay@own:till" for key in KEYS))
    time.sleep(2)
    node.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    node.wait_for("got Release", len(KEYS))
    time.sleep(8)
    send_signal(agent, signal.SIGCONT)
    reports, gaps = run.settle(20)
    print(run.causeline("status"))

if not any(report["matches"] for report in reports):
    give_up("no report holds a match")
wrong = [report for report in reports if report["matches"] and report.get("neverMatched")]
print(f"Of {len(reports)} reports, {len(wrong)} hold a match and say that none was ever seen")
sys.exit(1 if wrong else 0)
