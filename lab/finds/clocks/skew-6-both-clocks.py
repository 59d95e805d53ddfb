#!/usr/bin/env python3
"""As skew-6, but the wall clock stands still too, as in a virtual machine that is paused."""

import importlib
import sys

sys.dont_write_bytecode = True
from clocks import Clocks

change = Clocks.change
Clocks.change = lambda clocks, monotonic=0, wall=0: change(clocks, monotonic, wall + monotonic)
importlib.import_module("skew-6-frozen-before-joining")
