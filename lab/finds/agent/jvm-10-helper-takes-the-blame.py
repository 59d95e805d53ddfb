#!/usr/bin/env python3
"""An actor that waits for a fork-join pool is named as the sender of a task that somebody else gave.

Promise: a pool's task is "Caused by whatever gave it", and "Each task of a JDK pool starts afresh" (recording.md,
Threads and waits). Each link of a chain is real (promises.md §1).
Situation: a thread with no past gives a busy ForkJoinPool a task that sends a Release. A Shipment calls
awaitQuiescence, in which the JDK runs that task on the Shipment's thread. The rule says that no Shipment releases.
Control: CONTROL=1 makes the Shipment wait for another pool.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import Run

with Run("Helping", "rule no-release { never Shipment sends Release(k: k) }") as run:
    code = run.verdicts()
sys.exit(code)
