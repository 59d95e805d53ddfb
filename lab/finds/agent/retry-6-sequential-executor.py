#!/usr/bin/env python3
"""A callback on Guava's sequential executor counts as part of whichever task woke that executor.

Promise: a callback is "a continuation of the actor that set it up, after whatever completed the
future" (docs/recording.md).
Situation: the step sends the Ack and sets the callback up. The executor is busy when the future ends.
Control: the executor is idle by then.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import BOTH_WAYS, Run

with Run("GuavaOrders", BOTH_WAYS, "guava/pom.xml") as run:
    code = run.verdicts("sequential executor", gaps_are_fine=True)
sys.exit(code)
