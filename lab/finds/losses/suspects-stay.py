#!/usr/bin/env python3
"""Correct flows become suspects while a node is silent. A monitor is restarted, and the node returns.

Late checking finds that all of them hold, so no suspect may be left. CONTROL=1 restarts no monitor.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULES = """
rule delivered {
  when any receives Book(k: k)
  must cause any receives Close(k: k) within 1s
}
"""
KEYS = [f"order-{number}" for number in range(60)]
BARE = ["-Dbare=true"]

with FleetRun(RULES) as run:
    dock = run.start("dock", 0, options=BARE)
    till = run.start("till", 1, options=BARE)
    till.wait_for("up", 2)
    time.sleep(5)
    agent = till.agent_pid()
    send_signal(agent, signal.SIGSTOP)
    dock.tell("\n".join(f"{key} Book@own:dock Close@desk:shop@{run.address(1)}" for key in KEYS))
    till.wait_for("got Close", len(KEYS))
    time.sleep(15)
    before = len(run.read("suspects"))
    if not CONTROL:
        pid = sorted((run.work / "cluster").glob("*/pid"))[-1]
        send_signal(int(pid.read_text()), signal.SIGKILL)
        time.sleep(5)
        run.causeline("up")
    time.sleep(10)
    send_signal(agent, signal.SIGCONT)
    reports, gaps = run.settle(30)
    print(run.causeline("gaps"))
    left = len(run.read("suspects"))

if not before or reports or not any(len(gap.get("checkedLate", ())) == 60 for gap in gaps):
    give_up(f"{before} suspects and {len(reports)} reports, or late checking did not end")
print(f"Of {before} suspects, all of them correct flows, {left} are left after late checking")
sys.exit(1 if left else 0)
