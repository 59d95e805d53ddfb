#!/usr/bin/env python3
"""skew-2. From 10 s after a fault, gaps name only keys whose past may have been lost.

The leading monitor's clock is slewed for 5 s, by PPM (500) parts in a million, as ntpd does. Then
it is killed, and two others are paused for PAUSE (6) seconds. Half a minute after all five are
back, with clocks that keep pace, a new JVM breaks a rule 20 times. All must be reported.

CONTROL=1 leaves the clock alone. It needs a C compiler.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, say
from machines import Machines

RULES = "rule no-release { never any receives Release(k: k) }"
KEYS = [f"order-{number}" for number in range(20)]
PPM, PAUSE = int(os.environ.get("PPM", 500)), float(os.environ.get("PAUSE", 6))


def show_errors():
    errors = [it["figures"].get("clockErrorMicros") for it in run.status().get("monitors", ())]
    say("the clocks' errors, in microseconds:", errors)


with Machines(RULES) as run:
    run.member("till", 1)
    time.sleep(5)
    leader = run.leader()
    others = [(leader + 1) % 5, (leader + 2) % 5]
    run.clocks[leader].change(ppm=0 if CONTROL else PPM)
    time.sleep(5)
    run.clocks[leader].change(ppm=0)
    show_errors()
    run.kill(leader)
    run.pause(*others)
    time.sleep(PAUSE)
    run.resume(*others)
    time.sleep(3)
    run.start([leader])
    run.await_ready()
    show_errors()
    dock = run.member("dock")
    time.sleep(25)
    show_errors()
    dock.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    dock.wait_for("got Release", len(KEYS))
    reports, gaps = run.settle(10)

told = reported(reports, "no-release")
print(f"Of {len(KEYS)} violations 30 s after the last fault, {len(told)} were reported")
sys.exit(0 if len(told) == len(KEYS) else 1)
