#!/usr/bin/env python3
"""One report that is refused with two statuses in turn stops a webhook for good.

If a receiver keeps refusing a single report, Causeline says so and goes on (alerts.md, Webhooks).

The receiver refuses one report, with 400 and 422 in turn, as two releases behind a balancer may. It takes all
else. Five later reports must reach it within 150 s. CONTROL=1 always refuses with 400.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun, until
from hook import ids_in, serve

refused, taken = [], set()


def take(body):
    ids = ids_in(body)
    if ids and (not refused or refused[0] in ids):
        refused.append(refused[0] if refused else ids[0])
        return 400 if CONTROL or len(refused) % 2 else 422
    taken.update(ids)
    return 200


with TillRun() as run:
    run.up(PAID, 1, "--webhook", serve(PORT + 90, take))
    shop = run.shop("shop")
    time.sleep(3)
    shop.tell("bad first")
    until("the first refusal", 30, lambda: refused)
    shop.tell("bads later 5")
    until("six reports", 30, lambda: run.get("status")["reports"] == 6)
    began = time.time()
    until("", 150, lambda: len(taken) == 5, must=False)
    waited = time.time() - began
print(
    f"{5 - len(taken)} of 5 later reports were not posted after {waited:.0f} s and {len(refused)} refusals"
)
sys.exit(1 if len(taken) < 5 else 0)
