#!/usr/bin/env python3
"""neap-3. A story has each event, or a LOSS line for its time.

A machine is frozen for longer than the monitors wait, three times. Its monotonic clock runs on the
first time, and then stands still. It receives releases as it wakes and for 2 s after that.

CONTROL=1 freezes nothing. It needs a C compiler.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.reports import covers_time
from harness.script import CONTROL, give_up, instant, say
from machines import Machines

FREEZE = 12
PAUSES = (0, 0.02, 0.05, 0.1, 0.3, 0.5, 1)


def story_of(key):
    path = f"trace?key={key}&field=k"
    code, story = run.call(0, path)
    while code == 200 and "progress" in story:
        code, story = run.call(0, f"{path}&job={story['progress']['job']}")
    if code != 200:
        give_up("there is no story")
    return story


with Machines("show k\nrule no-release { never any receives Release(k: k) }", size=3) as run:
    clocks = Clocks(run.work, "dock")
    dock = run.member("dock", clocks=clocks)
    keys = []
    for lost in 0, FREEZE, FREEZE:
        time.sleep(5)
        if not CONTROL:
            dock.signal(signal.SIGSTOP)
            time.sleep(FREEZE)
            clocks.change(monotonic=-lost)
        for pause in PAUSES:
            time.sleep(pause)
            keys.append(f"order{len(keys)}")
            dock.tell(f"{keys[-1]} Release@own:dock")
            dock.signal(signal.SIGCONT)
    run.settle(10)
    releases = run.receives()
    if len(releases) != len(keys):
        give_up("a release was not received")
    stories = [story_of(key) for key in keys]

say(sum(bool(it["events"]) for it in stories), "of", len(keys), "stories have their release")
hidden = [
    key
    for key, release, story in zip(keys, releases, stories)
    if not story["events"] and not any(covers_time(it, release.at, 0.1) for it in story["losses"])
]
for key, release, story in zip(keys, releases, stories):
    for loss in story["losses"] if key in hidden else ():
        span = [round(instant(loss[end]) - release.at, 2) for end in ("from", "to")]
        say(f"seconds from {key} to a loss:", span, loss["reason"])
print(f"{len(hidden)} of {len(keys)} stories hide their release", *hidden)
sys.exit(1 if hidden else 0)
