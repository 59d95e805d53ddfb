#!/usr/bin/env python3
"""A gap for triggers that are older than `retention --gaps` is deleted as soon as it is stored.

The triggers have a window of 3 h. After 2 h the window is edited, which puts them under a gap.
CONTROL=1 sets no retention. It needs libfaketime.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.later import require_later, restart_later
from harness.script import CONTROL, give_up, instant, say
from harness.setups.upkeep import Rig

RULE = """rule confirmed {
  when Dock sends Release(id: s)
  must be followed by Truck sends Confirm(id: s) within %s
}
"""
HOUR = 3600

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(RULE % "3h")
    if not CONTROL:
        rig.run("retention", "--gaps", "1h", quiet=True)
    app = rig.app("shop", 1000)
    time.sleep(4)
    app.exit()
    time.sleep(8)
    restart_later(rig, 2 * HOUR)
    require_later(rig, 2 * HOUR)
    time.sleep(15)
    rig.status()["rules"][0]["counts"]["triggers"] or give_up("no trigger was counted")
    say(rig.apply(RULE % "150m").text)
    began, seen = time.time(), []
    while time.time() < began + 15:
        if (rig.get(rig.members[0], "gaps") or {}).get("changes"):
            seen.append(time.time() - began)
        time.sleep(0.1)
    say("a gap could be read from", f"{seen[0]:.1f} to {seen[-1]:.1f} s" if seen else "no time")
    rig.run("status")
    reported = {report["bindings"]["s"] for report in rig.listed("reports")}
    gaps = rig.listed("gaps")
    flows = app.flows()
    missed = sum(
        key not in reported
        and not any(
            instant(gap["from"]) - 1 <= at and (not gap.get("to") or at <= instant(gap["to"]) + 1)
            for gap in gaps
        )
        for key, _, at in flows
    )
print(f"{missed} of {len(flows)} triggers that were given up 15 s ago have no report and no gap")
sys.exit(1 if missed else 0)
