#!/usr/bin/env python3
"""The agent's process is killed in a quiet JVM with no remoting. CONTROL=1 does not kill it."""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.programs import ProgramRun, under_gap

RULES = """
rule paid-first {
  when Clerk sends Shipped(k: k)
  must be preceded by Clerk receives Pay(k: k) within 1m
}
rule not-paid-first {
  when Clerk sends Shipped(k: k)
  must not be preceded by Clerk receives Pay(k: k) within 1m
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with ProgramRun(RULES, "Desk.java") as run:
    desk = run.start("desk", "Desk")
    desk.wait_for("ready")
    desk.tell("pay warm-up\nship warm-up")
    time.sleep(8)
    agent = desk.agent_pid()
    # A batch leaves every 100 ms. These payments come just after one has left.
    time.sleep(0.115 - time.time() % 0.1)
    desk.tell("\n".join(f"pay {key}" for key in KEYS))
    desk.wait_for("paid", 1 + len(KEYS))
    if not CONTROL:
        send_signal(agent, signal.SIGKILL)
    time.sleep(8)
    desk.tell("\n".join(f"ship {key}" for key in KEYS))
    desk.wait_for("shipped", 1 + len(KEYS))
    reports, gaps = run.settle()
    shipped = {
        key: int(at) / 1000
        for key, paid, at in map(str.split, desk.lines("shipped"))
        if paid == "true"
    }

false = reported(reports, "paid-first") & set(shipped)
missed = [
    key
    for key in KEYS
    if key not in reported(reports, "not-paid-first")
    and not under_gap(gaps, "not-paid-first", key, shipped[key])
]
print(f"Of {len(KEYS)} paid orders: {len(false)} false reports, {len(missed)} silent misses")
sys.exit(1 if false or missed else 0)
