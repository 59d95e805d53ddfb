#!/usr/bin/env python3
"""skew-3b. An outage counts at its full length in the windows that span it.

No JVM runs. The monitors are stopped for 15 s, and their wall clocks are set back by 10 minutes
meanwhile. The cluster's time must have gone on through the outage.

CONTROL=1 leaves the clocks alone. It needs a C compiler.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL
from machines import Machines

with Machines("rule no-release { never any receives Release(k: k) }", size=3) as run:
    run.settle()
    run.stop()
    for clocks in run.clocks.values():
        clocks.change(wall=0 if CONTROL else -600)
    time.sleep(15)
    run.start()
    run.await_ready()
    short = -run.ahead()

print(f"The outage counts as {short:.0f} s shorter than it was")
sys.exit(1 if abs(short) > 2 else 0)
