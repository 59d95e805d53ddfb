#!/usr/bin/env python3
"""A JVM with no agent, in a cluster of its own, shares the journal. All flows are correct. The argument says how they go.

busy     It persists payments, and the monitored JVM recovers them and releases. Before that, some actor has persisted 3,000 events at once.
forward  It recovers bookings, and persists their payments. The monitored JVM recovers those within the window.
unseen   The same, but no monitored actor ever reads what it has written. The rules declare the journal unmonitored.
undeclared  The same with no such declaration.

CONTROL=1 gives it an agent.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

(HOW,) = sys.argv[1:]
TRIGGER, RELATION = ("Release", "preceded") if HOW == "busy" else ("Book", "followed")
RULES = "unmonitored journal" * (HOW == "unseen") + "".join(
    f"""
rule {name} {{
  when any receives {TRIGGER}(k: k)
  {must} be {RELATION} by any receives Pay(k: k) within 20s
}}
"""
    for name, must in (("paid", "must"), ("not-paid", "must not"))
)
KEYS = [f"order-{number}" for number in range(20)]


def each(program, message, rest):
    program.tell("\n".join(f"{key} {message}@stored:{key} {rest}" for key in KEYS))
    program.wait_for(f"got {message}", len(KEYS))
    time.sleep(2)


with FleetRun(RULES) as run:
    shop = stores.start(run, "shop", 0)
    till = run.start("till", 1, seeds=[1], system="till", agent="" if CONTROL else None)
    till.wait_for("up")
    time.sleep(4)
    if HOW == "busy":
        shop.tell("cache other\nother Close@own:cache-other")
        time.sleep(25)
    else:
        each(shop, "Book", "stop")
    each(till, "Pay", "stop")
    if HOW not in ("unseen", "undeclared"):
        each(shop, "Hop", "Release@own:dock")
    if {line.split()[1] for line in till.lines("held")} != {"0" if HOW == "busy" else "1"}:
        give_up("the two JVMs do not share their journal")
    reports, gaps = run.settle(25)
    silent = missed(run, reports, gaps, "not-paid", TRIGGER, KEYS)

false = reported(reports, "paid")
print(f"Of {len(KEYS)} paid orders: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if false or silent else 0)
