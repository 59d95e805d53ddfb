#!/usr/bin/env python3
"""A member that exits just after its first registration leaves an open gap about a monitored peer.

A gap stays open only for a node that is silent, or a peer that has no agent (semantics.md, 3).

Both members have the agent. The agent's process of one is held up at its start, until that member has joined its Pekko
cluster. The member gets SIGTERM as soon as the monitor lists it. The other runs on, monitored, so no gap may stay open.
It tries three times. CONTROL=1 stops the member 8 s later.
"""

import json
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.api import http
from harness.processes import send_signal
from harness.script import CONTROL, give_up, wait_for
from harness.setups.fleet import FleetRun

RULES = "rule no-release { never any receives Release(k: k) }\n"
BARE = ["-Dbare=true"]


def has_joined(name):
    status = json.loads(http(f"http://127.0.0.1:{run.api_port(0)}/api/v1/status", timeout=20)[1])
    return any(node["name"] == name for node in status["nodes"])


def agent_of(member):
    """The agent's process, once it is a JVM of its own."""
    try:
        process = Path(f"/proc/{member.agent_pid()}")
        is_own = (
            "java" in (process / "comm").read_text()
            and "Fleet" not in (process / "cmdline").read_text()
        )
        return int(process.name) if is_own else None
    except (IndexError, OSError):
        return None


def open_gaps():
    return [gap["reason"] for gap in run.read("gaps") if not gap.get("to")]


with FleetRun(RULES, "--monitors", 1) as run:
    stays = run.start("stays", 0, options=BARE)
    stays.wait_for("up")
    for number in (1,) if CONTROL else (1, 2, 3):
        leaves = run.start(f"leaves-{number}", number, options=BARE)
        agent = wait_for(lambda: agent_of(leaves), 60, 0.01) or give_up(
            "the agent's process did not start"
        )
        send_signal(agent, signal.SIGSTOP)
        leaves.wait_for("up", 2)
        send_signal(agent, signal.SIGCONT)
        wait_for(lambda: has_joined(leaves.name), 30, 0.01) or give_up("the member did not join")
        time.sleep(8 if CONTROL else 0)
        leaves.process.terminate()
        leaves.process.wait()
        time.sleep(8)
        if open_gaps():
            break
    run.settle(20)
    left = open_gaps()

print(*left, f"{len(left)} gaps are still open, after {number} short members", sep="\n")
sys.exit(1 if left else 0)
