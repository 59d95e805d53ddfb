#!/usr/bin/env python3
"""As skew-6, but the wall clock stands still too, as in a virtual machine that is paused."""

import runpy
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.setups.fleet import enter_own_network

# It starts the script anew, which must be this one.
enter_own_network()
change = Clocks.change
Clocks.change = lambda clocks, monotonic=0: change(clocks, monotonic, wall=monotonic)
runpy.run_path(str(Path(__file__).with_name("skew-6-frozen-before-joining.py")))
