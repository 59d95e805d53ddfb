#!/usr/bin/env python3
"""Of two members, only one has the agent, as in a first rollout. The other is a gap while it runs.

With `silent` the agent's process of the first is paused for 15 s, and with `exit` that member is
stopped and started again. Meanwhile the member with no agent breaks a rule. CONTROL=1 leaves the
first member alone.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

EXITS = sys.argv[1:] == ["exit"]
RULES = "rule no-release {\n  never any receives Release(k: k)\n}\n"
KEYS = [f"order-{number}" for number in range(20)]
BARE = ["-Dbare=true"]

with FleetRun(RULES) as run:
    old = run.start("old", 0, options=BARE, agent=None)
    old.wait_for("up")
    canary = run.start("canary", 1, options=BARE)
    canary.wait_for("up", 2)
    time.sleep(5)
    if not any("has no agent" in gap["reason"] for gap in run.read("gaps")):
        give_up("the member with no agent never became a gap")
    agent = canary.agent_pid()
    if not CONTROL and EXITS:
        canary.process.terminate()
        canary.process.wait()
    elif not CONTROL:
        send_signal(agent, signal.SIGSTOP)
    time.sleep(8)
    old.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    old.wait_for("got Release", len(KEYS))
    time.sleep(7)
    if not CONTROL and EXITS:
        run.start("canary", 1, options=BARE).wait_for("up", 2)
    elif not CONTROL:
        send_signal(agent, signal.SIGCONT)
    reports, gaps = run.settle(20)
    print(run.causeline("gaps"))
    silent = missed(run, reports, gaps, "no-release", "Release", KEYS)

print(f"Of {len(KEYS)} violations on the member with no agent, {len(silent)} lie under no gap")
sys.exit(1 if silent else 0)
