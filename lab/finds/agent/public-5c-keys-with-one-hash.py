#!/usr/bin/env python3
"""Two short keys that were made to share a 64-bit code are one key.

Promise: every violation has a report or a gap.
Control: the keys differ in one more character, and so in their codes.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import Run

with Run("OneHash") as run:
    code = run.verdicts()
sys.exit(code)
