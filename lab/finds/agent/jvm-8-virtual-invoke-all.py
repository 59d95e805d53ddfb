#!/usr/bin/env python3
"""invokeAll on a virtual-thread executor does not come after its tasks: false reports and silent misses.

Promise: order is seen through executors' tasks and waits (recording.md, Threads and waits), and "not having seen
an order is evidence only where it would have been seen" (semantics.md §1).
Situation: a step calls invokeAll on Executors.newVirtualThreadPerTaskExecutor() with two tasks that have no result.
The second sends the Ack, and ends first. When the call returns, the step sends the Release.
Control: CONTROL=1 uses a cached thread pool.
It needs LATER_JDK, the home of JDK 25.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import BOTH_WAYS, Run, use_jdk

use_jdk("LATER_JDK", "JDK 25")
with Run("VirtualInvokeAll", BOTH_WAYS) as run:
    code = run.verdicts()
sys.exit(code)
