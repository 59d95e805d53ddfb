#!/usr/bin/env python3
"""A restart erases the count of what a webhook gave up.

A report that is given up "counts in webhook_given_up_total" (alerts.md, Webhooks).

The receiver refuses one report with a 400 until it is given up. The monitor is then stopped and started. The
metric must still show the loss, as it does for a report that was deleted unposted, or the report must be offered
again. CONTROL=1 leaves out the restart.
"""

import re
import sys
import time

sys.dont_write_bytecode = True
from harness.api import http
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun, until
from hook import ids_in, serve

refusing, taken = True, set()


def take(body):
    if refusing and ids_in(body):
        return 400
    taken.update(ids_in(body))
    return 200


def given_up():
    text = http(f"{run.url(0)}/metrics")[1]
    return sum(
        float(it) for it in re.findall(r"(?m)^causeline_webhook_given_up_total\S* (\S+)", text)
    )


with TillRun() as run:
    run.up(PAID, 1, "--webhook", serve(PORT + 90, take))
    shop = run.shop("shop")
    time.sleep(3)
    shop.tell("bad first")
    until("the giving up", 90, given_up)
    refusing = False
    time.sleep(3)
    if not CONTROL:
        run.causeline("down")
        run.causeline("up")
    time.sleep(8)
    shop.tell("bad second")
    until("the second report's call", 60, lambda: taken)
    time.sleep(3)
    lost, counted = len({it["id"] for it in run.get("reports")["reports"]} - taken), given_up()
print(f"{lost} of 2 reports were never taken, and the metric counts {counted:.0f}")
sys.exit(1 if counted < lost else 0)
