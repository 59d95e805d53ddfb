#!/usr/bin/env python3
"""blame-1: a harmless slice is given up because two monitors were killed while they linked it.

Promise (docs/monitors.md): any two monitors may fail, and that costs no gap.

A dock gets 200 manifests at once, which the monitors check with no gap. Among them is an order,
which breaks a rule. The monitor that links that slice is killed, and so is the one that takes it
over. Their files `runaways` tell the script when. Each order must be reported.

FAULT=pause only pauses the two, for a few seconds.
CONTROL=1 strikes the second monitor just after it has linked the slice.
"""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from blamed import MANIFESTS, Watched
from pressed import CONTROL, give_up, say

RULES = """
rule no-order {
  never Dock receives Order(id: k)
}
"""


def next_warning(run, fits, seconds):
    end = time.time() + seconds
    while time.time() < end:
        for warning in filter(fits, run.warnings()):
            return warning
        time.sleep(0.002)
    return None


def strike(run):
    """Returns whether two monitors were met at one slice. The first waits, paused, for the second."""
    first = next_warning(run, lambda it: it[1] == "slice", 3)
    if not first:
        return False
    run.signal(first[0], signal.SIGSTOP)
    second = next_warning(run, lambda it: it != first and it[1:] == first[1:], 4)
    if not second:
        say("only one monitor warned")
        run.signal(first[0], signal.SIGCONT)
        time.sleep(8)
        return False
    while CONTROL and second in run.warnings():
        time.sleep(0.01)
    run.signal(second[0], signal.SIGSTOP)
    say("striking", first, "and", second)
    only_pauses = os.environ.get("FAULT") == "pause"
    time.sleep(3 if only_pauses else 0)
    for monitor, *_ in first, second:
        run.signal(monitor, signal.SIGCONT if only_pauses else signal.SIGKILL)
    return True


with Watched(MANIFESTS + RULES, "256m") as run:
    run.warm_up()
    blind = False
    for orders in range(1, 16):
        run.told += 1
        run.app.tell("manifests 200 1000 0")
        run.do(f"order {orders}")
        if strike(run):
            break
    else:
        blind = True
        say("no two monitors warned of one slice, so two are killed in turn during the next")
        run.told += 1
        run.app.tell("manifests 200 1000 0")
        orders += 1
        run.do(f"order {orders}")
        for monitor in 0, 1:
            time.sleep(8 if CONTROL else 0.3 + 1.2 * monitor)
            run.signal(monitor)
    run.watch(15)
    sent, lacking, _ = run.trivial()
    given_up = sum("checking twice" in gap["reason"] for gap in run.gaps())
    reported = len(run.reports("no-order") or ())
    logged = sum("is given up" in log for log in run.logs())
    if run.deaths():
        give_up("a monitor ran out of memory")

print(
    f"{logged} monitors gave work up, and {given_up} gaps say so.",
    f"{orders - reported} of {orders} orders and {lacking} of {sent} overdrafts have no report",
)
sys.exit(1 if given_up or ((logged or blind) and (lacking or reported < orders)) else 0)
