#!/usr/bin/env python3
"""The story of a paid item says `violated`, since another item of the same message broke the rule.

A story shows what happened to one key, and its verdicts agree with the reports (trace.md, Verdicts).

Each Load has a paid item and an unpaid one. A paid item's story may say `violated` only if that line names the
item that it is about, and an unpaid item's story must say so. CONTROL=1 sends the items in two messages.
"""

import json
import sys

sys.dont_write_bytecode = True
sys.path += ["lab/finds/actors"]
from runner import CaseRun, give_up


def violated(key):
    story = json.loads(run.causeline("trace", "--key", key, "--json"))
    if not story["verdicts"]:
        give_up(f"the story of {key} has no verdict")
    return [it for it in story["verdicts"] if it["outcome"] == "violated"]


with CaseRun() as run:
    program = run.build("batch-story")
    run.start("batch-story")
    run.play(program)
    items = range(1, 6)
    if {it["bindings"]["k"] for it in run.read("reports")} != {f"unpaid-{i}" for i in items}:
        give_up("the reports are not those of the unpaid items")
    wrong = sum(
        any(f"unpaid-{i}" not in json.dumps(it) for it in violated(f"paid-{i}")) for i in items
    )
    hidden = sum(not violated(f"unpaid-{i}") for i in items)
    print(run.causeline("trace", "--key", "paid-1"))
print(f"{wrong} of 5 paid items read as violated, and {hidden} of 5 unpaid ones do not")
sys.exit(1 if wrong or hidden else 0)
