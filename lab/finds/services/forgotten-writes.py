#!/usr/bin/env python3
"""A JVM with no agent persists payments, and the monitored JVM recovers them and releases. Before that, it has written more at once than the monitors keep track of.

CONTROL=1 leaves the other JVM out. The monitored one then recovers its own bookings, and must have each unpaid release reported, with no gap.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

RULES = "".join(
    f"""
rule {name} {{
  when any receives Release(k: k)
  {must} be preceded by any receives Pay(k: k) within 5m
}}
"""
    for name, must in (("paid", "must"), ("not-paid", "must not"))
)
KEYS = [f"order-{number}" for number in range(20)]
CACHES = range(12)


def each(program, message, rest):
    program.tell("\n".join(f"{key} {message}@Account:{key} {rest}" for key in KEYS))
    program.wait_for(f"got {message}", len(KEYS))
    time.sleep(2)


with FleetRun(RULES) as run:
    shop = stores.start(run, "shop", 0)
    if CONTROL:
        each(shop, "Book", "stop")
    shop.tell("\n".join(f"cache {number}" for number in CACHES))
    for _ in range(3):
        time.sleep(4)
        shop.tell("\n".join(f"other Close@own:cache-{number}" for number in CACHES))
    shop.wait_for("got Close", 3 * len(CACHES))
    if not CONTROL:
        till = run.start("till", 1, seeds=[1], system="till", agent=None)
        till.wait_for("up")
        each(till, "Pay", "stop")
    time.sleep(5)
    each(shop, "Hop", "Release@own:dock")
    if {line.split()[1] for line in shop.lines("held")[-len(KEYS) :]} != {"1"}:
        give_up("the orders did not recover their event")
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "not-paid", "Release", KEYS)

told = reported(reports, "paid")
if CONTROL:
    print(f"Of {len(KEYS)} unpaid orders: {len(told)} reports, {len(gaps)} gaps")
    sys.exit(1 if len(told) < len(KEYS) or gaps else 0)
print(f"Of {len(KEYS)} paid orders: {len(told)} false reports, {len(silent)} silent misses")
sys.exit(1 if told or silent else 0)
