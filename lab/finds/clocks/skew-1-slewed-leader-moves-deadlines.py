#!/usr/bin/env python3
"""skew-1. Every report is true and no violation is missed, whatever befalls one monitor.

The leading monitor's clock runs fast by one part in 12, as while chrony corrects it by 3 s. All
other clocks are right. Twenty releases come 28.7 s after their payments, under a deadline of 30 s.
They must not be reported as late, and the rule that forbids them needs reports or a gap.

CONTROL=1 slews a monitor that does not lead. It needs a C compiler.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import missed
from machines import Machines

RULES = """
rule released {
  when any receives Pay(k: k)
  must be followed by any receives Release(k: k) within 30s
}
rule not-too-soon {
  when any receives Pay(k: k)
  must not be followed by any receives Release(k: k) within 30s
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with Machines(RULES) as run:
    dock = run.member("dock")
    time.sleep(5)
    slewed = run.clocks[(run.leader() + CONTROL) % 5]
    slewed.change(ppm=83_333)
    dock.tell("\n".join(f"{key} Pay@own:dock wait:28700 Release@own:dock" for key in KEYS))
    time.sleep(36)
    slewed.change(ppm=0)
    reports, gaps = run.settle()
    at = {(got.type, got.k): got.at for got in run.receives()}
    waited = max(at["Release", key] - at["Pay", key] for key in KEYS)
    silent = missed(run, reports, gaps, "not-too-soon", "Pay", KEYS)

if waited > 29.5:
    give_up("a release came too late")
false = reported(reports, "released")
print(
    f"Of {len(KEYS)} releases that came at most {waited:.1f} s after their payment:"
    f" {len(false)} false reports, {len(silent)} silent misses"
)
sys.exit(1 if silent or false else 0)
