#!/usr/bin/env python3
"""A suspect is cleared while its match is still open, and is then reported under the same id.

Promise: `cleared` says that the suspect "has proved to be no violation" (docs/http-api.md).

A handler works for 10 s on the step that would close a window, and then stashes the message. The
actor's next step does close the window. CONTROL=1 has the handler work for 2 s.
"""

import sys

from five_monitors import Run

from harness.script import CONTROL, give_up

RULES = """
rule released {
  when any receives Pay(k: k)
  must be followed by StashingClerk(k) receives Release(k: k) within 2 steps
}
"""

with Run(RULES) as run:
    dock = run.member("dock", 0)
    dock.wait_for("up")
    run.settle()
    hop = "Hop@stashing:order"
    dock.tell(f"order Pay@own:till {hop} {hop} {hop} stash:{2_000 if CONTROL else 10_000}")
    run.settle(13)
    dock.tell(f"order {hop}")
    run.settle()
    reports = {it["id"] for it in run.reports()}
    cleared = {it["id"] for it in run.items("changes", "cleared", "&kinds=suspect,report")}

if not reports:
    give_up("the violation has no report")
print(f"Of {len(reports)} violations, the feed had called {len(reports & cleared)} cleared")
sys.exit(1 if reports & cleared else 0)
