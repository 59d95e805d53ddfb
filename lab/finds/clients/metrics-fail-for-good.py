#!/usr/bin/env python3
"""An application node is paused for 12 s. Just after late checking has corrected the counts, one
monitor is killed and started again. CONTROL=1 kills that monitor 20 s later."""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.api import http
from harness.processes import only_child
from harness.script import CONTROL
from harness.setups.till import TillRun, until

RULES = """rule alone {
  when Dock receives Ask(order: o)
  must not be concurrent with Dock receives Ship(order: o) within 1s
}
"""

with TillRun() as run:

    def show(when):
        counts = run.counts("alone")
        print(
            f"{when}:",
            {name: counts[name] for name in ("triggers", "held", "violated", "unchecked")},
            flush=True,
        )

    run.up(RULES)
    shop, other = run.shop("shop"), run.shop("other")
    run.await_steady()
    victim = run.pid((run.leader() + 1) % 5)
    frozen = [other.pid, only_child(other.pid)]
    for pid in frozen:
        run.pause(pid)
    time.sleep(1)
    for order in range(300):
        shop.tell(f"ask {order}")
    until("300 unchecked triggers", 40, lambda: run.counts("alone")["unchecked"] == 300)
    time.sleep(6)
    show("while the node is paused")
    for pid in frozen:
        run.resume(pid)
    until("late checking", 60, lambda: run.counts("alone")["unchecked"] == 0)
    show("after late checking")
    time.sleep(20 if CONTROL else 0)
    os.kill(victim, signal.SIGKILL)
    time.sleep(10)
    run.cli("up")
    run.await_steady()
    time.sleep(10)
    show("after the monitor is back")
    run.cli("down")
    run.cli("up")
    time.sleep(5)
    show("after a restart of all five")
    answers = [http(run.url(index) + "/metrics")[0] for index in range(5)]
    print("/metrics answers", answers)
print(f"{answers.count(500)} of 5 monitors answer /metrics with 500")
sys.exit(1 if 500 in answers else 0)
