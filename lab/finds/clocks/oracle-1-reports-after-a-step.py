#!/usr/bin/env python3
"""
All wall clocks are 40 s slow when the monitors start, and are then set right. A report and a gap
from after that must be shown with the right time. The distance that the gap states must be right
within 0.1 s. An argument gives other seconds. With CONTROL=1 the clocks are always right.
"""

import re
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, instant, say, wait_for
from machines import Machines

SLOW = 0 if CONTROL else int((sys.argv[1:] or ["40"])[0])


def shown(command: str, fact: str) -> float:
    def found() -> list[str]:
        return re.findall(rf"^ *{fact} +(\S+)", run.run(command).stdout, re.MULTILINE)

    return instant((wait_for(found, 30, 1) or give_up(f"there are no {command}"))[-1])


with Machines("rule other { never any sends Unknown }", wall_ahead=-SLOW, size=3) as run:
    for clocks in run.clocks.values():
        clocks.change(wall=SLOW)
    time.sleep(3)
    began = time.time()
    run.run("off", "rule", "other")
    errors = [shown("gaps", "from") - began]
    stated = run.call(0, "gaps")[1]["changes"][-1]["gap"].get("wallClocksAheadMs", 0) / 1000
    run.sim("--nodes", 2, "--actors", 2_000, "--rate", 5_000, "--seconds", 20)
    settled = shown("reports", "settled")
    errors.append(min(0, settled - began) + max(0, settled - time.time()))
    say("a gap's and a report's times are off by", errors)
worst = max(map(abs, errors))
print(f"A time is shown {worst:.0f} s from the wall clocks, and {SLOW} s are stated as {stated}")
sys.exit(int(worst > 5 or abs(stated - SLOW) > 0.1))
