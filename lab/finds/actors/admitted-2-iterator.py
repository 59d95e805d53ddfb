#!/usr/bin/env python3
"""A rule with `[]` uses up a collection that can be read only once, and the application then fails.

The monitor must not change how the system behaves (the brief; docs/promises.md, 4).

One message holds a folder's listing, `Files.newDirectoryStream(..).asScala`. Another holds a Scala view that draws
ticket numbers, behind `asJavaCollection`. With no agent each receiver gets what was meant. It must get the same
with the agent. A gap is right here, as for a bare view. CONTROL=1 has rules on these messages with no `[]`.
"""

import collections
import sys

sys.dont_write_bytecode = True
from runner import CONTROL, CaseRun, give_up, play

with CaseRun() as run:
    program = run.build("iterator")
    if play("no agent", program)[1]:
        give_up("the program fails with no agent")
    run.start("iterator-control" if CONTROL else "iterator")
    harm = run.play(program)[1]
for what, times in collections.Counter(harm).items():
    print(f"{times} times, {what}")
print(f"{len(harm)} of 20 messages were spoilt with the agent, and none without it")
sys.exit(1 if harm else 0)
