#!/usr/bin/env python3
"""ebb-1. A frozen clock on an application's machine gives no false report and no miss.

As tide-1, but for half a second the monitor's answers are only 25 ms slower than the freeze of 0.4 s
was long. Such an answer fits the wrong clock, and seems to have come back at once.
Twenty orders are closed over 2.1 s after their booking, under a window of 2 s.

CONTROL=1 delays no answer. Two arguments give another delay and how long it lasts, in seconds.
It needs root and a C compiler.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.reports import reported
from harness.script import CONTROL, say
from harness.setups.fleet import enter_own_network
from machines import Machines
from slow_link import SlowLink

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
DELAY = 0 if CONTROL else float(sys.argv[1]) if sys.argv[1:] else 0.425
LASTS = float(sys.argv[2]) if sys.argv[2:] else 0.5

enter_own_network()
with Machines(RULES, size=1) as run:
    link = SlowLink(run, "down", DELAY)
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
    link.slow_for(LASTS)
    till.tell("\n".join(f"{key} Close@own:till" for key in KEYS))
    say(f"each order is closed at least {time.time() - booked:.2f} s after its booking")
    till.signal(signal.SIGCONT)
    till.wait_for("got Close", len(KEYS))
    reports, gaps = run.settle(5)
    held = next(it["counts"]["held"] for it in run.status()["rules"] if it["name"] == "soon")

false = reported(reports, "not-too-soon")
print(f"Of {len(KEYS)} orders: {len(false)} false reports, {held} violations that count as held")
sys.exit(1 if false or held else 0)
