#!/usr/bin/env python3
"""
The wall clock is an hour ahead of the monotonic one, as after a suspend, while a JVM runs. `status`
says to restart all monitors. Doing what it says, and no more, must end the warning.
CONTROL=1 has the JVM exit first, whatever it says.
"""

import sys

sys.dont_write_bytecode = True
import os
import re
import time
from unittest import mock

os.environ.setdefault("MONITORS", "1")
from harness.later import clock_ahead, restart_later
from harness.script import CONTROL, give_up, instant, say
from harness.setups.upkeep import PAID, Rig

HOUR = 3600


def warning():
    with mock.patch.dict(os.environ, clock_ahead(HOUR)):
        lines = rig.run("status", quiet=True).text.splitlines()
    return "".join(line for line in lines if "cluster time" in line)


with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    app = rig.app("shop", 1000)
    time.sleep(3)
    advice = warning() or give_up("there is no warning, so the run shows nothing")
    say(advice)
    idle = re.search(r"no monitored JVM has run for (\d+) s", advice)
    if idle or CONTROL:
        app.exit()
        time.sleep(int(idle[1]) if idle else 15)
    restart_later(rig, HOUR, only_clocks=True)
    rig.require_ready()
    time.sleep(5)
    behind = time.time() + HOUR - instant(rig.status()["now"])
    left = warning()
print(f"cluster time is {behind:.0f} s behind;", left or "there is no warning")
sys.exit(1 if left or abs(behind) > 5 else 0)
