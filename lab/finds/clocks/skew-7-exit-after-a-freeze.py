#!/usr/bin/env python3
"""skew-7. A frozen clock on an application's machine gives no false report.

A machine is frozen for 8 s, with its clocks, and another JVM sends it 20 messages meanwhile. It
receives them well within their deadline, and exits cleanly before it reaches a monitor again.

CONTROL=1 lets its clocks run on. It needs root and a C compiler.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.network import blackhole
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.fleet import enter_own_network
from machines import Machines

RULES = """
rule answered {
  when any receives Book(k: k)
  must be followed by any receives Close(k: k) within 15s
}
"""
KEYS = [f"order-{number}" for number in range(20)]

enter_own_network()
with Machines(RULES, size=1) as run:
    clocks, desk = Clocks(run.work, "till"), f"desk:shop@{run.member_address(1)}"
    dock, till = run.member("dock"), run.member("till", 1, clocks)
    dock.tell(f"first Hop@{desk}")
    till.wait_for("got Hop")
    time.sleep(3)
    till.signal(signal.SIGSTOP)
    time.sleep(6)
    dock.tell("\n".join(f"{key} Book@own:dock Close@{desk}" for key in KEYS))
    time.sleep(2.05)
    clocks.change(*([] if CONTROL else [-8, -8]))
    blackhole(True, "ipproto", "tcp", "dport", run.port(0))
    till.signal(signal.SIGCONT)
    till.wait_for("got Close", len(KEYS), 8)
    till.process.terminate()
    till.process.wait()
    blackhole(False, "ipproto", "tcp", "dport", run.port(0))
    reports, gaps = run.settle(14)

false = reported(reports, "answered")
print(f"Of {len(KEYS)} messages that were received in time: {len(false)} false reports")
sys.exit(1 if false else 0)
