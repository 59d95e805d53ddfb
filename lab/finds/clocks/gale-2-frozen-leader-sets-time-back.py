#!/usr/bin/env python3
"""A leader whose machine is frozen too briefly for an election sets the cluster's time back.

Promises: every report is true and no violation is missed, whatever befalls one monitor.

The leader's machine stands still with its clocks for 0.8 s, as in a live migration. The four other
monitors and the application have right clocks. Twenty releases come 6.3 s after their payments,
under a deadline of 6 s. They need reports or a gap, and the rule that forbids them within 6 s must
have no report. CONTROL=1 freezes a monitor that does not lead. It needs a C compiler.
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
  must be followed by any receives Release(k: k) within 6s
}
rule not-too-soon {
  when any receives Pay(k: k)
  must not be followed by any receives Release(k: k) within 6s
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with Machines(RULES) as run:
    dock = run.member("dock")
    run.settle(10)
    leader = run.leader()
    frozen = (leader + CONTROL) % 5
    dock.tell("\n".join(f"{key} Pay@own:dock wait:6300 Release@own:dock" for key in KEYS))
    dock.wait_for("got Pay", len(KEYS))
    time.sleep(0.5)
    run.clocks[frozen].freeze([run.monitors[frozen].pid], 0.8)
    dock.wait_for("got Release", len(KEYS))
    if run.leader() != leader:
        give_up("another monitor took the lead")
    reports, gaps = run.settle()
    at = {(got.type, got.k): got.at for got in run.receives()}
    waited = min(at["Release", key] - at["Pay", key] for key in KEYS)
    silent = missed(run, reports, gaps, "released", "Pay", KEYS)

false = reported(reports, "not-too-soon")
print(
    f"Of {len(KEYS)} releases that came at least {waited:.1f} s after their payment:"
    f" {len(false)} false reports, {len(silent)} silent misses"
)
sys.exit(1 if silent or false else 0)
