#!/usr/bin/env python3
"""
Promise (docs/trace.md): "A line `LOSS` stands in its place in the table for each time of which
records are missing".

A shipment is cancelled while its node is switched off, and released once it is on again. Two hours
later, `retention --gaps 1h` deletes the gaps, while the archive still reaches that time. The story
lacks the cancel, so it must still show a loss, or say in a note that losses may be left out.

CONTROL=1 sets no retention. libfaketime stands for the two hours.
"""

import sys

sys.dont_write_bytecode = True
from ferry import NOT_CANCELLED, FerryRig
from harness.later import require_later, restart_later
from harness.script import CONTROL, give_up, instant, wait_for

with FerryRig() as rig:
    rig.begin("show id\n" + NOT_CANCELLED)
    rig.cancel_unseen_and_release(range(1, 2))
    restart_later(rig, 7200)
    require_later(rig, 7200)
    before = rig.story(1)
    off = [it for it in before["losses"] if "switched off" in it["reason"]]
    if not off:
        give_up("before any retention the story showed no such loss")
    if not CONTROL:
        rig.run("retention", "--gaps", "1h", quiet=True)
        if not wait_for(
            lambda: all("switched off" not in it["reason"] for it in rig.listed("gaps")), 90
        ):
            give_up("the gap was not deleted")
    after = rig.story(1)
    rig.run("trace", "--key", 1, "--since", "6h")
middle = (instant(off[0]["from"]) + instant(off[0]["to"])) / 2
shown = [it for it in after["losses"] if instant(it["from"]) <= middle <= instant(it["to"])]
notes = set(after["notes"]) - set(before["notes"])
print(
    f"The story has {len(after['events'])} events, {len(shown)} LOSS lines for the time in which the"
    f" node was off, where it had {len(off)}, and {len(notes)} new notes"
)
sys.exit(0 if shown or notes else 1)
