#!/usr/bin/env python3
"""Both members have the agent. The agent's process of one is killed, and that JVM is stopped with SIGTERM just as the
new process reaches a monitor. The other member runs on, monitored, so no gap may stay open for it.

CONTROL=1 stops the JVM 8 s later.
"""
import json
import signal
import sys
import time
import urllib.request

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULES = "rule no-release {\n  never any receives Release(k: k)\n}\n"
BARE = ["-Dbare=true"]


def runs_of(name):
    with urllib.request.urlopen(f"http://127.0.0.1:{run.api_port(0)}/api/v1/status") as answer:
        return sum(node["name"] == name for node in json.load(answer)["nodes"])


def open_gaps():
    return [gap["reason"] for gap in run.read("gaps") if not gap.get("to")]


with FleetRun(RULES) as run:
    stays = run.start("stays", 0, options=BARE)
    stays.wait_for("up")
    for number in (1, 2, 3):
        leaves = run.start(f"leaves-{number}", number, options=BARE)
        leaves.wait_for("up", 2)
        time.sleep(5)
        send_signal(leaves.agent_pid(), signal.SIGKILL)
        deadline = time.time() + 30
        while runs_of(leaves.name) < 2:
            if time.time() > deadline:
                give_up("the agent's process did not come back")
            time.sleep(0.01)
        time.sleep(8 if CONTROL else 0)
        leaves.process.terminate()
        leaves.process.wait()
        time.sleep(8)
        if open_gaps():
            break
    run.settle(20)
    left = open_gaps()

print(f"{len(left)} gaps are still open", *left, sep="\n")
sys.exit(1 if left else 0)
