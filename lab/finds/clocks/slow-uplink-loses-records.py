#!/usr/bin/env python3
"""A node whose clock is right, and whose link to the monitors turns slow, is still checked in time.

For LASTS seconds all that the node sends takes DELAY longer. Each second an order is booked and
never closed. Every one must be a report within 10 s of its deadline, with no gap.

    slow-uplink-loses-records.py [DELAY [LASTS]]        CONTROL=1 delays nothing. It needs root and a C compiler.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, instant
from harness.setups.fleet import enter_own_network
from machines import Machines
from slow_link import SlowLink

RULES = """
rule soon {
  when any receives Book(k: k)
  must be followed by any receives Close(k: k) within 2s
}
"""
DELAY = 0 if CONTROL else float(sys.argv[1]) if sys.argv[1:] else 0.6
LASTS = float(sys.argv[2]) if sys.argv[2:] else 40

enter_own_network()
with Machines(RULES, size=1) as run:
    link = SlowLink(run, "up", DELAY)
    till = run.member("till", 0)
    till.tell("first Close@own:till")
    till.wait_for("got Close")
    time.sleep(5)
    link.slow_for(LASTS)
    orders = 0
    while time.time() < link.slow_until:
        orders += 1
        till.tell(f"order-{orders} Book@own:till")
        time.sleep(1)
    reports, gaps = run.settle(8)

delays = {it["id"]: instant(it["acknowledgedAt"]) - instant(it["settledAt"]) for it in reports}
in_time = sum(delay <= 10 for delay in delays.values())
print(
    f"Of {orders} violations {len(delays)} were reported, {in_time} in time; {len(gaps)} gap updates"
)
sys.exit(0 if in_time == orders and not gaps else 1)
