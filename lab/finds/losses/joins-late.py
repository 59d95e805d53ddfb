#!/usr/bin/env python3
"""A JVM has the agent, but reaches the monitors only some seconds after it has begun to work.

Its agent's process is paused at its start. It then declares "it ran before it reached a monitor".
A trigger on another node, which is concurrent with one of its events of that time, must get a
report or a gap. CONTROL=1 pauses the process only once it has joined.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

MEMBER = sys.argv[1:] == ["member"]
RULES = """
rule no-race {
  when any receives Release(k: k)
  must not be concurrent with any receives Pay(k: k) within 2s
}
rule answered {
  when any receives Book(k: k)
  must cause any receives Close(k: k) within 2s
}
"""
KEYS = [f"order-{number}" for number in range(20)]


def agent_of(program):
    for _ in range(10_000):
        try:
            return program.agent_pid()
        except (IndexError, FileNotFoundError):
            time.sleep(0.002)
    return give_up("the agent started no process")


with FleetRun(RULES) as run:
    dock = run.start("dock", 0, options=["-Dbare=true"])
    dock.wait_for("up")
    till = run.start("till", 1, seeds=[0 if MEMBER else 1], options=["-Dbare=true"])
    agent = agent_of(till)
    if CONTROL:
        till.wait_for("up")
        time.sleep(3)
    time.sleep(0.05)
    send_signal(agent, signal.SIGSTOP)
    till.wait_for("up")
    time.sleep(3)
    till.tell("\n".join(f"{key} Pay@own:till" for key in KEYS))
    dock.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    if MEMBER:
        dock.tell("\n".join(f"{k} Book@own:dock Close@desk:shop@{run.address(1)}" for k in KEYS))
        till.wait_for("got Close", len(KEYS))
    till.wait_for("got Pay", len(KEYS))
    dock.wait_for("got Release", len(KEYS))
    time.sleep(5)
    send_signal(agent, signal.SIGCONT)
    reports, gaps = run.settle(15)
    print(run.causeline("gaps"))
    silent = missed(run, reports, gaps, "no-race", "Release", KEYS)

false = reported(reports, "answered")
print(f"Of {len(KEYS)} races: {len(silent)} silent misses; {len(false)} false reports")
sys.exit(1 if silent or false else 0)
