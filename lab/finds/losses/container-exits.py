#!/usr/bin/env python3
"""
A JVM that is the first process of its PID namespace, as in a container, exits cleanly.

outage  It runs and exits while the only monitor is down for under 10 s.
pause   One of three monitors, the one that its agent uses, is paused for 2 s at the exit.

It needs root. CONTROL=1 runs it with no namespace.
"""

import sys

sys.dont_write_bytecode = True
import os
import signal
import threading
import time

(HOW,) = sys.argv[1:]
os.environ["MONITORS"] = "1" if HOW == "outage" else "3"
from harness.script import CONTROL
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    time.sleep(3)
    if HOW == "outage":
        with rig.short_outage():
            app = rig.app("shop", 1000, container=not CONTROL)
            app.exit()
    else:
        app = rig.app("shop", 1000, container=not CONTROL)
        time.sleep(15)
        intake = rig.status()["nodes"][0]["intake"]
        (monitor,) = [rig.monitors[it] for it in rig.members if rig.address(it) == intake]
        # The application runs on for about half a second after it is told to exit.
        threading.Timer(0.45, monitor.send_signal, [signal.SIGSTOP]).start()
        threading.Timer(2.45, monitor.send_signal, [signal.SIGCONT]).start()
        app.exit()
    time.sleep(20)
    rig.show_gaps()
    if app.process.returncode != 0:
        sys.exit(print("the exit was not clean, so the run shows nothing") or 2)
    result = rig.check(app)
    still_open = sum(not gap.get("to") for gap in rig.listed("gaps"))
print(
    f"{result['silent']} of {result['violations']} violations have no report and no gap,"
    f" and {still_open} gaps stay open"
)
sys.exit(1 if result["silent"] or still_open else 0 if result["violations"] else 2)
