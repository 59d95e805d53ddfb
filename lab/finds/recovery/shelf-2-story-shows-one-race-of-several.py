#!/usr/bin/env python3
"""
Promise (docs/trace.md, Verdicts): for an event with several elements, "each report has a line with
its element's values".

One customer holds five items with one message. Five others hold one of them each, which gives five
reports. The first customer's story must have a line for each.

CONTROL=1 has the first customer hold each item with a message of its own.
"""

import sys

sys.dont_write_bytecode = True
from shelves import Run
from harness.script import CONTROL, give_up

RULE = """rule one-holder {
  when Customer sends Batch(items[]: i)
  must not be concurrent with Customer sends Batch(items[]: i) within 2s
}
"""
ITEMS = [f"slot-{number}" for number in range(5)]

with Run() as run:
    run.cluster(1)
    run.apply("docks", RULE)
    app = run.harbour()
    for items in ITEMS if CONTROL else [",".join(ITEMS)]:
        app.tell(f"hold alice {items}")
    for item in ITEMS:
        app.tell(f"hold rival-of-{item} {item}")
    run.checked(5)
    stored = {it["id"] for it in run.reports()}
    if len(stored) != len(ITEMS):
        give_up(f"there are {len(stored)} reports")
    shown = {it.get("id") for it in run.story("--actor", "Customer/alice")["verdicts"]}
    print(run.causeline("trace", "--actor", "Customer/alice"))
print(f"The story has lines for {len(stored & shown)} of the {len(stored)} reports")
sys.exit(0 if stored <= shown else 1)
