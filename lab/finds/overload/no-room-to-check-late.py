#!/usr/bin/env python3
"""A monitor holds many open matches. An agent's process is paused for 8 s, while its JVM breaks another rule. All its records then arrive.

CONTROL=1 leaves out the open matches.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.fleet import FleetRun

RULES = """
rule closed {
  when any receives Noise(left: n)
  must be followed by any receives Close(k: n) within 1h
}
rule no-release {
  never any receives Release(k: k)
}
"""
KEYS = [f"order-{number}" for number in range(40)]

with FleetRun(RULES, "--monitors", 1) as run:
    shop = run.start("shop", 0, options=["-Dbare=true"])
    shop.wait_for("up")
    time.sleep(3)
    for done in range(0 if CONTROL else 40):
        shop.tell("noise 20000")
        shop.wait_for("quiet", done + 1)
        time.sleep(1)
    time.sleep(5)
    agent = shop.agent_pid()
    send_signal(agent, signal.SIGSTOP)
    time.sleep(1)
    shop.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    time.sleep(7)
    send_signal(agent, signal.SIGCONT)
    reports, gaps = run.settle(40)

lacking = set(KEYS) - reported(reports, "no-release")
print(f"Of {len(KEYS)} violations whose records came late, {len(lacking)} are not reported")
sys.exit(1 if lacking else 0)
