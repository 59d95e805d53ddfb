#!/usr/bin/env python3
"""A callback on Guava's ListenableFutureTask follows its set-up or the task, but not both.

Promise: a callback is "a continuation of the actor that set it up, after whatever completed the
future" (docs/recording.md).
Situation: the Ack is sent by a task that has ended, or by the step while the task still runs.
Control: the future comes from Futures.submit.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import BOTH_WAYS, Run

with Run("GuavaOrders", BOTH_WAYS, "guava/pom.xml") as run:
    code = run.verdicts("complete task", "pending task", gaps_are_fine=True)
sys.exit(code)
