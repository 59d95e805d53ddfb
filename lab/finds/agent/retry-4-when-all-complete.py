#!/usr/bin/env python3
"""The combiner of Guava's whenAllComplete does not follow a future that was complete already.

Promise: a callback is "a continuation of the actor that set it up, after whatever completed the
future" (docs/recording.md).
Situation: a task sends the Ack and ends. The step then combines its future, and the combiner releases.
Control: the task ends later.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import BOTH_WAYS, Run

with Run("GuavaOrders", BOTH_WAYS, "guava/pom.xml") as run:
    code = run.verdicts("complete part", gaps_are_fine=True)
sys.exit(code)
