#!/usr/bin/env python3
"""
Promise (docs/recovery.md, Retention): `--gaps AGE` deletes "Gaps that ended and last changed longer
ago, with their suspects", and the limits "take effect at once".

One rule forbids concurrency within 7 days. The monitor is restarted once, which gives that rule a gap
that ends 7 days later. Then the node is switched off for a moment, which gives short gaps. Two hours
later, `retention --gaps 1h` must delete those.

CONTROL=1 leaves the first restart out. libfaketime stands for the two hours.
"""

import sys

sys.dont_write_bytecode = True
import time

from ferry import NOT_CANCELLED, FerryRig
from harness.later import require_later, restart_later
from harness.script import CONTROL, give_up, instant, wait_for

APART = """rule apart {
  when Dock sends Release(id: s)
  must not be concurrent with Dock sends Cancel(id: s) within 7d
}
"""

with FerryRig() as rig:
    rig.begin(NOT_CANCELLED + APART)
    if not CONTROL:
        rig.stop()
        rig.start()
        rig.require_ready()
        rig.settle(10)
    rig.cancel_unseen_and_release(range(1, 6))
    stored = {gap["id"]: gap for gap in rig.listed("gaps")}
    old = {key for key, gap in stored.items() if gap.get("to") and instant(gap["to"]) < time.time()}
    restart_later(rig, 7200)
    require_later(rig, 7200)
    rig.run("retention", "--gaps", "1h", quiet=True)
    left = lambda: [
        gap for gap in rig.listed("gaps") if gap["id"] in old and gap == stored[gap["id"]]
    ]
    if not old:
        give_up("there was no gap to delete")
    wait_for(lambda: not left(), 30, 3)
    kept = left()
    rig.show_gaps()
print(
    f"{len(kept)} of {len(old)} gaps that ended two hours ago are still stored under a limit of one hour"
)
sys.exit(1 if kept else 0)
