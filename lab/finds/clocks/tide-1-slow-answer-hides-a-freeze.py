#!/usr/bin/env python3
"""tide-1. A frozen clock on an application's machine gives no false report and no miss.

A machine is frozen for 0.4 s with its clocks, and the monitors' packets then take 0.6 s more to find
it, as after a live migration. Right after the freeze it closes 20 orders, each over 2.1 s after its
booking. The late answer to a ping fits the wrong clock, and so vouches for those records' times.

CONTROL=1 delays no packet. It needs root and a C compiler.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.network import blackhole
from harness.reports import reported
from harness.script import CONTROL, say
from harness.setups.fleet import enter_own_network
from machines import Machines

RULES = """
rule not-too-soon {
  when any receives Book(k: k)
  must not be followed by any receives Close(k: k) within 2s
}
rule soon {
  when any receives Book(k: k)
  must be followed by any receives Close(k: k) within 2s
}
"""
KEYS = [f"order-{number}" for number in range(20)]


def delay_answers(delayed):
    if not CONTROL:
        for monitor in run.members:
            blackhole(delayed, "ipproto", "tcp", "sport", run.port(monitor))


enter_own_network()
with Machines(RULES, size=3) as run:
    clocks = Clocks(run.work, "till")
    till = run.member("till", 0, clocks)
    till.tell("first Hop@own:till")
    till.wait_for("got Hop")
    time.sleep(5)
    till.tell("\n".join(f"{key} Book@own:till" for key in KEYS))
    till.wait_for("got Book", len(KEYS))
    booked = time.time()
    time.sleep(1.75)
    till.signal(signal.SIGSTOP)
    time.sleep(0.41)
    clocks.change(-0.4, -0.4)
    delay_answers(True)
    till.tell("\n".join(f"{key} Close@own:till" for key in KEYS))
    say(f"each order is closed at least {time.time() - booked:.2f} s after its booking")
    till.signal(signal.SIGCONT)
    time.sleep(0.6)
    delay_answers(False)
    till.wait_for("got Close", len(KEYS))
    reports, gaps = run.settle(5)
    held = next(it["counts"]["held"] for it in run.status()["rules"] if it["name"] == "soon")

false = reported(reports, "not-too-soon")
print(f"Of {len(KEYS)} orders: {len(false)} false reports, {held} violations that count as held")
sys.exit(1 if false or held else 0)
