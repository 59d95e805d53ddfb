#!/usr/bin/env python3
"""loft-2. A run with no fault and no overload has no gap.

The rules hash a kind that no JVM runs. Actors send acks and stop, their JVM exits cleanly, and
another takes its address. A peer looks up names that never existed there, with no wildcard, and
then releases the keys. Nothing orders those after the acks, so each must be reported.

CONTROL=1 hashes no kind.
"""

import sys

sys.dont_write_bytecode = True
from unordered import PAID, Unordered
from harness.script import CONTROL

with Unordered() as lab:
    lab.begin(("" if CONTROL else "hash actor Customer\n") + PAID % "2m")
    lab.service("first", "first").process.wait()
    lab.service("successor", "successor").await_line("done")
    lab.service("finder", "finder").await_line("done")
    lab.conclude(10)
