#!/usr/bin/env python3
"""One `causeline trace` runs monitor after monitor out of heap, until the majority is gone.

Promise (docs/trace.md): a story "reads the records that the monitors keep anyway", needs only "a reader's
credential", and gives way to checking. Every violation is reported within 10 s, or lies in a gap.

Situation: a deploy has removed the field `truck`, so for two minutes each trigger of the rule `paid` is
unchecked, and gaps list a million keys. The monitors carry that well. The item `a` belongs to another
rule, and has one trigger before those two minutes and one after. When the load has ended, its story is
asked for, once. It has a dozen events.

Control: the rule does not read the missing field, so the same load gives no gap.
"""

import sys
import time

from harbour import CONTROL, Run, give_up, say

RULES = """rule paid {
  when Yard sends Ship(order: o%s)
  must not be preceded by Yard sends Confirm(order: o) within 1s
}

rule batched {
  when Yard sends Item(item: i)
  must be followed by Yard sends Batch(items[]: i) within 2s
}
""" % (
    "" if CONTROL else ", truck: t"
)


def batch_an_item(app):
    app.tell("item 1 a")
    app.tell("batch 1 a")


with Run() as run:
    run.monitors = 5
    run.start_monitors("256m", "--rules", run.file("docks.rules", RULES))
    app = run.harbour()
    batch_an_item(app)
    app.tell("many 1000000 8000 ship")
    app.wait_for("done", seconds=200)
    batch_an_item(app)
    run.checked(15)
    say(run.counts("paid"))
    if run.running() != 5:
        give_up("a monitor died before the story was asked for")
    began = time.time()
    story = run.cli("trace", "--key", "a", check=False, timeout=200)
    took = time.time() - began
    print(story.stdout, story.stderr[-600:], sep="\n")
    time.sleep(3)
    left, full = run.running(), run.out_of_heap()
print(
    f"`trace` exited {story.returncode} after {took:.0f} s; {full} of 5 monitors ran out of heap, and {left} still run"
)
sys.exit(1 if left < 5 else 0)
