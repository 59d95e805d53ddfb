#!/usr/bin/env python3
"""
A shop runs through a recovery from two disks. Its rules were edited in the lost time, so it hands in
no spool. A lost monitor then returns. That must give no gap for time that the two disks have as checked.
CONTROL=1 lets no monitor return.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import BEGAN, CONTROL, give_up, instant, say, wait_for
from harness.setups.upkeep import PAID
from left_out import Recovered

with Recovered() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.app("shop", 1000)
    time.sleep(25)
    healthy = time.time() - 10
    rig.fall_behind()
    rig.apply_set("other", "show id\n")
    time.sleep(3)
    rig.lose_and_recover()
    time.sleep(15)

    def doubts() -> list[str]:
        early = [gap for gap in rig.listed("gaps") if instant(gap["from"]) < healthy]
        return [f"{gap['reason']}, from {instant(gap['from']) - BEGAN:.1f}" for gap in early]

    if doubts():
        give_up(f"there were such gaps before the return: {doubts()}")
    say(f"the time up to {healthy - BEGAN:.1f} has no gap")
    if not CONTROL:
        rig.come_back(1, 2)
    found = wait_for(doubts, 35, 3)
print("Gaps over checked time:", found or "none")
sys.exit(1 if found else 0)
