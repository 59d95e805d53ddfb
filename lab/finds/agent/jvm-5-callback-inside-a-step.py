#!/usr/bin/env python3
"""Two sends of one step, on one thread, are reported as unordered if the first is in a callback.

Promise: a reported chain "truly violates the rule", and happened-before has each actor's own order (semantics.md §1).
That page frees a continuation only from the actor's later steps, and says that the reading with no false report is meant.
Situation: a handler calls thenRun on a future that is complete, or completes the future itself. The JDK runs the callback
inside that call, and it sends the Ack. The handler's next line sends the Release to the same actor.
Control: CONTROL=1 calls the same function directly.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import BOTH_WAYS, Run

with Run("InlineCallback", BOTH_WAYS) as run:
    code = run.verdicts()
sys.exit(code)
