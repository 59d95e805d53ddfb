#!/usr/bin/env python3
"""The story of an actor that sends large collections runs the monitors out of heap, one after another.

Promise (docs/trace.md): a page has "up to 1,000" events, needs only "a reader's credential", and gives way
to checking. A collection may have 1,000 elements (docs/language.md, Limits).

Situation: the Yard sends 500 manifests of 1,000 lines in 40 s. A rule checks each line, and all hold.
There is no fault. When the load has ended, `trace --actor Yard/yard --limit 1000` is run, once. It may
give a shorter page or be refused, but no monitor may die.

Control: each manifest has 10 lines.
"""

import sys
import time

from harbour import CONTROL, Run, give_up, say

RULE = """rule listed-once {
  when Yard sends Manifest(lines[].sku: s)
  must not be preceded by Yard sends Manifest(lines[].sku: s) within 2s
}
"""

with Run() as run:
    run.monitors = 5
    run.start_monitors("256m", "--rules", run.file("docks.rules", RULE))
    app = run.harbour()
    for order in range(500):
        app.tell(f"manifest {order} {10 if CONTROL else 1000}")
        time.sleep(0.08)
    run.checked(10)
    say(run.counts("listed-once"))
    if run.running() != 5:
        give_up("a monitor died before the story was asked for")
    began = time.time()
    story = run.cli("trace", "--actor", "Yard/yard", "--limit", 1000, check=False, timeout=400)
    took = time.time() - began
    print(story.stdout[-300:], story.stderr[-900:], sep="\n")
    time.sleep(3)
    left, full = run.running(), run.out_of_heap()
print(
    f"`trace` exited {story.returncode} after {took:.0f} s; {full} of 5 monitors ran out of heap, and {left} still run"
)
sys.exit(1 if left < 5 else 0)
