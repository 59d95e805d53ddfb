#!/usr/bin/env python3
"""
`monitors remove` is given for three of eight monitors at once, and each is stopped when its command
has returned. Every match that was open must get its report, with a whole chain and no gap.
CONTROL=1 removes each once the cluster is steady after the last.
"""

import sys

sys.dont_write_bytecode = True
import time
from concurrent.futures import ThreadPoolExecutor

from harness.script import CONTROL, instant, say
from harness.setups.upkeep import Rig

# Only the flows that skip the payment break it, 45 s after their release.
RULE = """rule noted {
  when Dock receives Skip(id: s)
  must be followed by Payment sends Ack(id: s) within 45s
}
"""
STAYING, LEAVING = list(range(5)), [5, 6, 7]


def remove(index):
    if rig.run("monitors", "remove", rig.address(index)).returncode != 0:
        sys.exit(print("a removal failed, so the run shows nothing") or 2)
    rig.stop([index])
    if CONTROL:
        time.sleep(3)
        rig.await_ready(STAYING, 60, "steady")


with Rig() as rig:
    rig.members = STAYING + LEAVING
    rig.start()
    rig.require_ready()
    rig.apply(RULE)
    app = rig.app("shop", 1000)
    time.sleep(30)
    rig.await_ready(limit=60, path="steady")
    began, rig.members = time.time(), STAYING
    with ThreadPoolExecutor(1 if CONTROL else 3) as pool:
        list(pool.map(remove, LEAVING))
    moved = time.time()
    time.sleep(55)
    rig.show_gaps()
    result = rig.check(app, "noted", after=began - 25, before=moved)
    cut = [report for report in rig.listed("reports") if not report["complete"]]
    gaps = [gap for gap in rig.listed("gaps") if instant(gap.get("to") or gap["from"]) > began - 25]
    say({gap["reason"] for gap in gaps}, app.warnings())
unreported = result["violations"] - result["reported"]
print(f"{unreported} of {result['violations']} violations have no report;", end=" ")
print(f"{len(cut)} chains are cut; {len(gaps)} gaps")
sys.exit(1 if unreported or cut or gaps or result["false"] else 0)
