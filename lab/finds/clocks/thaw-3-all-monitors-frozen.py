#!/usr/bin/env python3
"""As gale-2, but all five monitors share the machine that is frozen. The application's runs on.

CONTROL=1 pauses them as long, while their clocks run on.
"""

import importlib
import sys
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.script import CONTROL

GALE = "gale-2-frozen-leader-sets-time-back"


def freeze_all(_clocks, _pids, seconds):
    run = sys.modules[GALE].run
    run.pause(*run.members)
    time.sleep(seconds + 0.03)
    for clocks in [] if CONTROL else run.clocks.values():
        clocks.change(-seconds, -seconds)
    run.resume(*run.members)


Clocks.freeze = freeze_all
importlib.import_module(GALE)
