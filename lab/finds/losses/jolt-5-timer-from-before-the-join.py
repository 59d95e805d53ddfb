#!/usr/bin/env python3
"""A periodic timer that was started before its JVM reached a monitor makes every later race a suspect, for good.

Promise: a JVM that ran before it reached a monitor puts that time under a gap (docs/losses.md). From 10 s after a
fault, gaps name only keys whose past may have been lost (docs/audit.md).
Situation: the JVM starts while the monitors are down, and they return a moment later. Its clerk has a periodic timer.
The orders that are judged begin over 30 s after the JVM has joined, and the rule's window is 3 s.
Control: the same start, but a plain thread gives the ticks. CONTROL=2 keeps the timer, and has the monitors up first.
RELEASE=0.7.0 runs that release's monitors and agent.
"""

import collections
import os
import sys
import time

sys.dont_write_bytecode = True
from wharf import Wharf
from harness.script import CONTROL, say, wait_for

IS_LATE = os.environ.get("CONTROL") != "2"

run = Wharf("Pier")
run.options = []
with run:
    if IS_LATE:
        run.stop()
    shop = run.jvm_of("shop", "thread" if CONTROL else "timer")
    if IS_LATE:
        run.start()
        run.await_ready()
    wait_for(lambda: any(it["state"] == "live" for it in run.status().get("nodes", ())), 60)
    time.sleep(32)
    missing = run.unreported(shop)
    gaps = [change["gap"] for change in run.feed(0, "gaps", "&chains=false&keys=false")]
    say("open gaps:", sum(not it["to"] for it in gaps))
    say("gaps by cause:", dict(collections.Counter(it["cause"] for it in gaps)))
print(f"{missing} violations have no report, long after the JVM has joined")
sys.exit(int(missing > 0))
