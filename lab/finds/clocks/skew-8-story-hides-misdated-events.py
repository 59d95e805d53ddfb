#!/usr/bin/env python3
"""skew-8. A story has a LOSS line for each time of which records are missing.

A machine is frozen for 3 s, and its monotonic clock with it. It receives a release before its agent
has run again, so that record counts as lost. The key's story needs the event, or a loss at its time.

CONTROL=1 lets the clock run on. It needs a C compiler.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.reports import covers_time
from harness.script import CONTROL, give_up, instant, say
from machines import Machines

with Machines("show k\nrule no-release { never any receives Release(k: k) }", size=1) as run:
    clocks = Clocks(run.work, "dock")
    dock = run.member("dock", clocks=clocks)
    time.sleep(5)
    dock.signal(signal.SIGSTOP)
    time.sleep(3.05)
    clocks.change(monotonic=0 if CONTROL else -3)
    dock.process.send_signal(signal.SIGCONT)
    dock.tell("order Release@own:dock")
    dock.wait_for("got Release")
    time.sleep(1)
    dock.signal(signal.SIGCONT)
    run.settle(6)
    (release,) = run.receives()
    path = "trace?key=order&field=k"
    code, story = run.call(0, path)
    while code == 200 and "progress" in story:
        code, story = run.call(0, f"{path}&job={story['progress']['job']}")

if code != 200:
    give_up("there is no story")
for loss in story["losses"]:
    say(f"a loss begins {instant(loss['from']) - release.at:.1f} s after the release")
told = story["events"] or any(covers_time(loss, release.at, 0.1) for loss in story["losses"])
print("The story", "has the release or its loss" if told else "hides the release")
sys.exit(0 if told else 1)
