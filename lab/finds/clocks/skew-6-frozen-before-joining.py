#!/usr/bin/env python3
"""skew-6. A JVM that runs before it reaches a monitor says so, and that time is a gap.

A JVM cannot reach the monitors at its start, and breaks a rule 20 times. Its machine is then
suspended for 30 s, which its monotonic clock does not count, and afterwards it joins. The
violations need a gap.

CONTROL=1 lets that clock run on. It needs a C compiler.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.network import blackhole
from harness.script import CONTROL, instant, say
from harness.setups.fleet import enter_own_network, missed
from machines import Machines

RULES = "rule no-release { never any receives Release(k: k) }"
KEYS = [f"order-{number}" for number in range(20)]
SUSPENDED = 30


def cut_agents_off(cut):
    for monitor in run.members:
        blackhole(cut, "ipproto", "tcp", "dport", run.port(monitor))


enter_own_network()
with Machines(RULES) as run:
    clocks = Clocks(run.work, "dock")
    cut_agents_off(True)
    dock = run.member("dock", clocks=clocks)
    dock.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    dock.wait_for("got Release", len(KEYS))
    broken = time.time()
    dock.signal(signal.SIGSTOP)
    time.sleep(SUSPENDED + 0.05)
    clocks.change(monotonic=0 if CONTROL else -SUSPENDED)
    dock.signal(signal.SIGCONT)
    cut_agents_off(False)
    reports, gaps = run.settle(15)
    silent = missed(run, reports, gaps, "no-release", "Release", KEYS)

for gap in gaps:
    say(f"a gap begins {instant(gap['from']) - broken:.1f} s after the violations")
print(f"Of {len(KEYS)} violations, {len(silent)} have neither a report nor a gap")
sys.exit(1 if silent else 0)
