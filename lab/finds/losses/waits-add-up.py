#!/usr/bin/env python3
"""Two waits add up on real monitors: first for a slow handler's outcome, and then for a silent node.

The promise: every violation has its report or gap within 10 s. The property test assumes that the
leader's gap keeps it here. Four actors that could stash stay in their handlers. About 6 s later
another member and its agent are frozen. CONTROL=1 freezes nobody.
"""

import json
import os
import signal
import sys
import time
import urllib.request

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import covers_node, covers_time
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULES = "rule no-pay { never any receives Pay(k: k) }"
KEYS = [f"order-{number}" for number in range(4)]
FREEZE_AT = float(os.environ.get("FREEZE_AT", 6.2))


def covers(gap, got):
    return (
        covers_time(gap, got.at, 0.05)
        and covers_node(gap, got.node)
        and not gap.get("beforeJoining")
        and (not gap.get("keys") or any(key.get("k") == got.k for key in gap["keys"]))
    )


with FleetRun(RULES, "--monitors", os.environ.get("MONITORS", 3)) as run:

    def get(path):
        with urllib.request.urlopen(f"http://127.0.0.1:{run.api_port(0)}/api/v1/{path}") as answer:
            return json.load(answer)

    shop, other = run.start("shop", 0), run.start("other", 1)
    other.wait_for("up", 2)
    shop.tell("\n".join(f"{key} Hop@stashing:{key}" for key in KEYS))
    shop.wait_for("got Hop", len(KEYS))
    time.sleep(12)
    get("gaps"), get("reports")
    began = time.time()
    for key in KEYS:
        shop.tell(f"{key} Pay@stashing:{key} block")
        time.sleep(0.4)
    shop.wait_for("got Pay", len(KEYS))
    triggers = [got for got in run.receives() if got.type == "Pay"]
    frozen = [] if CONTROL else [other.agent_pid(), other.process.pid]
    time.sleep(max(0, began + FREEZE_AT - time.time()))
    if get("reports")["reports"]:
        give_up("the verdicts did not wait for the handlers")
    for pid in frozen:
        send_signal(pid, signal.SIGSTOP)
    told = {}
    while time.time() < began + 20 and len(told) < len(KEYS):
        gaps = [change["gap"] for change in get("gaps?chains=false")["changes"]]
        for got in triggers:
            for gap in gaps:
                if covers(gap, got):
                    told.setdefault(got.k, (round(time.time() - got.at, 1), gap.get("cause")))
        time.sleep(0.1)
    for pid in frozen:
        send_signal(pid, signal.SIGCONT)

late = [key for key in KEYS if told.get(key, (99,))[0] > 10]
print(f"{len(late)} of {len(KEYS)} violations had no gap within 10 s: {sorted(told.values())}")
sys.exit(1 if late else 0)
