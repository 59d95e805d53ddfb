#!/usr/bin/env python3
"""The only JVM has its agent. It books ten orders a second, and recovers each 40 s later. All monitors are stopped
for 20 s, as for an upgrade. No gap may then speak of a JVM that is not monitored.

CONTROL=1 stops no monitor.
"""

import sys
import threading
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.script import CONTROL, instant
from harness.setups.fleet import FleetRun

RULES = """
rule alone {
  when any receives Release(k: k)
  must not be concurrent with any receives Pay(k: k) within 2s
}
"""
done = threading.Event()


def load(shop):
    number = 0
    while not done.wait(0.1):
        number += 1
        shop.tell(f"order-{number} Book@Summary:order-{number} stop")
        if number > 400:
            key = f"order-{number - 400}"
            shop.tell(f"{key} Hop@Summary:{key} Release@own:dock")


with FleetRun(RULES) as run:
    shop = stores.start(run, "shop", 0)
    time.sleep(4)
    threading.Thread(target=load, args=(shop,), daemon=True).start()
    time.sleep(45)
    if not CONTROL:
        run.causeline("down")
        time.sleep(20)
        run.causeline("up")
    back = time.time()
    time.sleep(70)
    done.set()
    reports, gaps = run.settle()

wrong = [gap for gap in gaps if "not monitored" in gap["reason"]]
times = [round(instant(gap[end]) - back) for gap in wrong for end in ("from", "to")] or [0]
keys = sum(len(gap.get("keys") or []) for gap in wrong)
print(
    f"{len(wrong)} gaps, with {keys} keys, blame a JVM that is not monitored,"
    f" from {min(times)} to {max(times)} s after the monitors' return; {len(reports)} false reports"
)
sys.exit(1 if wrong or reports else 0)
