#!/usr/bin/env python3
"""A leader whose machine is frozen briefly, again and again, sets the cluster's time back.

Promises: every report is true and no violation is missed, whatever befalls one monitor.

The leader's machine stands still with its clocks 30 times, for 60 ms or the argument's seconds. The
four other monitors and the application have right clocks. Twenty releases come 16.3 s after their
payments, under a deadline of 16 s. They need reports or a gap, and the rule that forbids them within
16 s must have no report. CONTROL=1 freezes a monitor that does not lead. It needs a C compiler.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, give_up, say
from harness.setups.fleet import missed
from machines import Machines

RULES = """
rule released {
  when any receives Pay(k: k)
  must be followed by any receives Release(k: k) within 16s
}
rule not-too-soon {
  when any receives Pay(k: k)
  must not be followed by any receives Release(k: k) within 16s
}
"""
KEYS = [f"order-{number}" for number in range(20)]
FROZEN = float(sys.argv[1]) if sys.argv[1:] else 0.06

with Machines(RULES) as run:
    dock = run.member("dock")
    run.settle(10)
    leader = run.leader()
    frozen = (leader + CONTROL) % 5
    dock.tell("\n".join(f"{key} Pay@own:dock wait:16300 Release@own:dock" for key in KEYS))
    dock.wait_for("got Pay", len(KEYS))
    time.sleep(0.5)
    for _ in range(30):
        run.clocks[frozen].freeze([run.monitors[frozen].pid], FROZEN)
        time.sleep(0.2)
    dock.wait_for("got Release", len(KEYS))
    if run.leader() != leader:
        give_up("another monitor took the lead")
    reports, gaps = run.settle()
    say(f"the cluster's time is {-run.ahead():.2f} s behind")
    silent = missed(run, reports, gaps, "released", "Pay", KEYS)

false = reported(reports, "not-too-soon")
print(f"Of {len(KEYS)} late releases: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if silent or false else 0)
