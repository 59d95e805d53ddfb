#!/usr/bin/env python3
"""skew-3. A restart of all monitors gives a gap, since a JVM may have run and exited unheard.

The monitors' wall clocks are 10 minutes fast at their start, and are then set right. So `status`
warns, and the operator does as docs/alerts.md says: all monitors are restarted while no JVM runs.
While they are down a job starts, breaks a rule 20 times and exits. It needs reports or a gap.

CONTROL=1 has right clocks throughout. It needs a C compiler.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say
from machines import Machines

RULES = "rule no-release { never any receives Release(k: k) }"
KEYS = [f"order-{number}" for number in range(20)]
FAST = 0 if CONTROL else 600

with Machines(RULES, wall_ahead=FAST) as run:
    for clocks in run.clocks.values():
        clocks.change(wall=-FAST)
    time.sleep(16)
    run.stop()
    down = time.time()
    job = run.member("job")
    job.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    job.wait_for("got Release", len(KEYS))
    job.process.terminate()
    job.process.wait()
    time.sleep(20)  # Its agent's process tries for 15 s more.
    run.start()
    run.await_ready()
    outage = time.time() - down
    say(f"the cluster's time is {run.ahead():.0f} s ahead")
    run.member("dock")
    reports, gaps = run.settle(5)

print(
    f"After an outage of {outage:.0f} s with {len(KEYS)} violations:"
    f" {len(reports)} reports, {len(gaps)} gaps"
)
flagged = any(gap["cause"] == "outage" for gap in gaps)
sys.exit(0 if flagged or len(reports) == len(KEYS) else 1)
