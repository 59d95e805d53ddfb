#!/usr/bin/env python3
"""A busy journal. Each of five monitors is killed and started again in turn. The monitored JVM then recovers its own
earlier bookings, and must have each unpaid release reported. After that it recovers payments that a JVM with no agent wrote.

CONTROL=1 restarts no monitor.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULES = """
rule paid {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 20s
}
"""
UNPAID = [f"unpaid-{number}" for number in range(40)]
PAID = [f"paid-{number}" for number in range(40)]


def each(program, keys, message, rest):
    before = len(program.lines(f"got {message}"))
    program.tell("\n".join(f"{key} {message}@stored:{key} {rest}" for key in keys))
    program.wait_for(f"got {message}", before + len(keys))
    time.sleep(2)


def wait_for_shares(run):
    deadline = time.time() + 90
    while True:
        time.sleep(3)
        (status,) = run.read("status")
        shares = [monitor["figures"].get("partitionsOwned") for monitor in status["monitors"]]
        if shares == [12] * 5 and not status.get("warning"):
            return
        if time.time() > deadline:
            give_up(f"the cluster is not steady: {shares}, {status.get('warning')}")


class RoomyRun(FleetRun):
    """Its monitors have room to remember every write."""

    def causeline(self, *arguments):
        return super().causeline(*("1500m" if it == "384m" else it for it in arguments))


with RoomyRun(RULES) as run:
    shop = stores.start(run, "shop", 0)
    shop.tell("cache other")
    time.sleep(4)
    each(shop, UNPAID, "Book", "stop")
    for number in range(80):
        shop.tell("other Close@own:cache-other")
        shop.wait_for("got Close", number + 1)
        time.sleep(0.25)
    for file in [] if CONTROL else sorted(run.work.glob("cluster/*/pid")):
        send_signal(int(file.read_text().split()[0]), signal.SIGKILL)
        time.sleep(3)
        run.causeline("up")
        wait_for_shares(run)
    till = run.start("till", 1, seeds=[1], system="till", agent=None)
    time.sleep(25)
    till.wait_for("up")
    each(shop, UNPAID, "Hop", "Release@own:dock")
    time.sleep(3)
    each(till, PAID, "Pay", "stop")
    each(shop, PAID, "Hop", "Release@own:dock")
    if {line.split()[1] for line in shop.lines("held")[-len(UNPAID + PAID) :]} != {"1"}:
        give_up("the orders did not recover their event")
    reports, gaps = run.settle()

told = set(reported(reports, "paid"))
true, false = told & set(UNPAID), told & set(PAID)
print(f"{len(true)} of {len(UNPAID)} unpaid orders are reported, and {len(false)} of the paid")
sys.exit(1 if false or len(true) < len(UNPAID) else 0)
