#!/usr/bin/env python3
"""
The wall clock is an hour ahead of the monotonic one, as after a suspend, while a JVM runs. `status`
says to stop all monitors and start them again. Doing what it says must end the warning.
CONTROL=1 has the JVM exit first.
"""

import sys

sys.dont_write_bytecode = True
import glob
import os
import time

os.environ.setdefault("MONITORS", "1")
from later import restart_later
from rig import CONTROL, PAID, Rig, say, seconds

HOUR = 3600


def behind():
    rig.require_ready()
    time.sleep(5)
    distance = time.time() + HOUR - seconds(rig.status()["now"])
    say(f"cluster time is {distance:.0f} s behind the monitors' clocks")


with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    app = rig.app("shop", 1000)
    time.sleep(3)
    restart_later(rig, HOUR, only_clocks=True)
    behind()
    if CONTROL:
        app.exit()
        time.sleep(13)
    restart_later(rig, HOUR, only_clocks=True)
    behind()
    os.environ.update(
        LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME=f"+{HOUR}",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )
    lines = rig.run("status", quiet=True).text.splitlines()
warning = "".join(line for line in lines if "cluster time" in line)
print(warning or "there is no warning")
sys.exit(1 if warning.endswith("right, stop all monitors and start them again") else 0)
