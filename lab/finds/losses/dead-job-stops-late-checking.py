#!/usr/bin/env python3
"""An unrelated job has been killed with its agent's process. Then another node's records come 15 s late.

CONTROL=1 does not kill the job.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.programs import ProgramRun

RULES = """
rule paid-first {
  when Clerk sends Shipped(k: k)
  must be preceded by Clerk receives Pay(k: k) within 1s
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with ProgramRun(RULES, "Desk.java") as run:
    # The job has a spool folder of its own, as on another machine, so no other agent finds its file and ends it.
    (run.work / "elsewhere").mkdir()
    job = run.start("job", "Desk", agent_options=f",spool={run.work / 'elsewhere'}")
    desk = run.start("desk", "Desk")
    job.wait_for("ready")
    desk.wait_for("ready")
    time.sleep(6)
    if not CONTROL:
        send_signal(-job.process.pid, signal.SIGKILL)
    time.sleep(10)
    desk.tell("ship before-the-pause")
    time.sleep(2)
    agent = desk.agent_pid()
    send_signal(agent, signal.SIGSTOP)
    time.sleep(2)
    desk.tell("\n".join(f"ship {key}" for key in KEYS))
    time.sleep(13)
    send_signal(agent, signal.SIGCONT)
    reports, gaps = run.settle(45)
    found = reported(reports, "paid-first")
    print(
        "Nodes:",
        ", ".join(f"{node['name']} {node['state']}" for node in run.read("status")[0]["nodes"]),
    )
    print("The violation from before the pause is reported:", "before-the-pause" in found)
    if not CONTROL:
        run.causeline("nodes", "gone", "job")
        time.sleep(15)
        print(
            f"15 s after `nodes gone job`, {len(set(KEYS) & reported(run.read('reports'), 'paid-first'))} are reported"
        )

lost = set(KEYS) - found
print(
    f"Of {len(KEYS)} violations whose records came late: {len(lost)} not reported 45 s after that"
)
sys.exit(1 if lost else 0)
