#!/usr/bin/env python3
"""
`monitors replace` is given for each of the five monitors, and the new ones are started together.
No monitor is stopped before the new ones are steady. Every match that was open must get its report,
with a whole chain. CONTROL=1 starts each once the last is steady.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.script import CONTROL, say
from harness.setups.upkeep import Rig

# Only the flows that skip the payment break it, 45 s after their release.
RULE = """rule noted {
  when Dock receives Skip(id: s)
  must be followed by Payment sends Ack(id: s) within 45s
}
"""

with Rig() as rig:
    old, new = rig.members, list(range(5, 10))
    rig.start()
    rig.require_ready()
    rig.apply(RULE)
    app = rig.app("shop", 1000)
    for one, other in zip(old, new):
        rig.run("monitors", "replace", rig.address(one), rig.address(other))
    time.sleep(20)
    began, rig.members = time.time(), new
    for index in new:
        rig.start([index], cluster=old + new)
        if CONTROL:
            rig.require_ready([index])
            time.sleep(3)
            rig.await_ready([index], 60, "steady")
    rig.require_ready(new)
    say("steady:", rig.await_ready(new, 40, "steady"))
    moved = time.time()
    rig.stop(old)
    time.sleep(55)
    rig.show_gaps()
    result = rig.check(app, "noted", after=began - 20, before=moved)
    cut = [report for report in rig.listed("reports") if not report["complete"]]
    say({gap["reason"] for gap in rig.listed("gaps")}, app.warnings())
unreported = result["violations"] - result["reported"]
print(
    f"{unreported} of {result['violations']} violations have no report; {len(cut)} chains are cut"
)
sys.exit(1 if unreported or cut or result["false"] else 0)
