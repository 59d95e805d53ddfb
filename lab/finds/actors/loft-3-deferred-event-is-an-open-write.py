#!/usr/bin/env python3
"""loft-3. A run with no fault has no gap, at a clean exit too.

A classic actor persists an event, defers a handler for it, and stops once the write is confirmed.
The JVM exits cleanly 3 s later, when no write waits.

CONTROL=1 defers nothing.
"""

import sys

sys.dont_write_bytecode = True
from unordered import Unordered

RULES = "rule stored { when any sends Release(k: k) must be preceded by Account persists Paid(k: k) within 50s }"

with Unordered() as lab:
    lab.begin(RULES)
    lab.service("bank", "bank").process.wait()
    _, gaps = lab.settle(5)
    print(f"{len(gaps)} gaps after a clean exit")
    sys.exit(1 if gaps else 0)
