#!/usr/bin/env python3
"""loft-1. A loss touches only the verdicts that it could change.

While a node is switched off, a circuit breaker opens and closes again, and an actor is spawned.
Many windows after the node is on again, actors call through the closed breaker, or find that name
taken, and then break a rule. All of that was recorded, so each must be reported.

With the argument `down`, nothing is switched off, and the JVM starts while the monitor is down.
CONTROL=1 lets those acts happen while the node is recorded.
"""

import sys
import time

sys.dont_write_bytecode = True
from unordered import PAID, Unordered
from harness.script import CONTROL

DOWN = "down" in sys.argv

with Unordered() as lab:

    def act():
        lab.file("up", "")
        yard.await_line("acted")

    lab.begin(PAID % "2s")
    if DOWN:
        flag = lab.agent_flag("yard")
        lab.agent_flag = lambda name: flag
        lab.causeline("down")
    yard = lab.service("yard", "yard", lab.work).await_line("up")
    if not DOWN:
        lab.causeline("off", "node", "yard")
    time.sleep(2)
    if not CONTROL:
        act()
    if DOWN:
        lab.monitor(lab.work / "case.rules")
    else:
        lab.causeline("on", "node", "yard")
    time.sleep(10)
    if CONTROL:
        act()
    time.sleep(20)
    lab.file("acted", "")
    yard.await_line("done")
    lab.conclude(30)
