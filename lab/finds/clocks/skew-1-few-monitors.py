#!/usr/bin/env python3
"""As skew-1, with as many monitors as the argument says. CONTROL=1 slews no clock."""

import functools
import importlib
import sys

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.script import CONTROL
from machines import Machines

Machines.__init__ = functools.partialmethod(Machines.__init__, size=int(sys.argv[1]))
if CONTROL:
    Clocks.change = lambda clocks, **how: None
    Machines.leader = lambda run: -1  # The control takes the monitor after the leader.
importlib.import_module("skew-1-slewed-leader-moves-deadlines")
