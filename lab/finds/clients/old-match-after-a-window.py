#!/usr/bin/env python3
"""A rule has no time window, and is given one, as CauselineOldOpenMatch advises. No trigger is open
from then on, so causeline_oldest_open_match_seconds should not grow. CONTROL=1 leaves the edit out."""

import sys
import time

sys.dont_write_bytecode = True
from harness.api import http
from harness.script import CONTROL
from harness.setups.till import TillRun, until

RULE = """rule answered {
  when Till sends Ask(order: o)
  must be followed by Till("till") sends Answer(order: o) within 5 steps%s
}
"""


def oldest(run):
    lines = http(f"{run.url(0)}/metrics")[1].splitlines()
    name = "causeline_oldest_open_match_seconds"
    return max([float(line.split()[-1]) for line in lines if line.startswith(name)], default=0)


with TillRun() as run:
    run.up(RULE % "", 1)
    shop = run.shop("shop")
    until("the metric", 60, lambda: oldest(run))
    if not CONTROL:
        run.cli("rules", "apply", run.file("timed.rules", RULE % " or 2s"))
    for turn in range(4):
        time.sleep(5)
        shop.tell(f"ask {turn}\nanswer {turn}")
        time.sleep(10)
        counts, seconds = run.counts("answered"), oldest(run)
        print(f"{counts['held']} of {counts['triggers']} held; the oldest open match: {seconds} s")
if counts["held"] != 4 or counts["triggers"] != 4:
    sys.exit(2)
sys.exit(1 if seconds > 30 else 0)
