#!/usr/bin/env python3
"""skew-9. Reports bear the true time, and time in which no monitor ran is a gap.

The monitors' machine is suspended for 30 s, which its monotonic clock does not count. A JVM on
another machine runs on, and afterwards breaks a rule. The cluster's time must be right, the suspend
needs an outage's gap, and the violation its report.

CONTROL=1 lets that clock run on. It needs a C compiler.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL
from machines import Machines

SUSPENDED = 30

with Machines("rule no-release { never any receives Release(k: k) }", size=3) as run:
    dock = run.member("dock")
    run.settle()
    run.pause(*run.members)
    time.sleep(SUSPENDED + 0.05)
    for clocks in run.clocks.values():
        clocks.change(monotonic=0 if CONTROL else -SUSPENDED)
    run.resume(*run.members)
    run.settle(10)
    dock.tell("order-1 Release@own:dock")
    dock.wait_for("got Release")
    reports, gaps = run.settle()
    behind = -run.ahead()

outages = [gap for gap in gaps if gap["cause"] == "outage"]
print(f"The time is {behind:.0f} s behind, with {len(outages)} outages and {len(reports)} reports")
sys.exit(0 if abs(behind) < 2 and outages and reports else 1)
