#!/usr/bin/env python3
"""The order among a parallel stream's parts is lost: false reports with no assumption, and silent misses.

Promise: order is seen through parallel streams and executors' tasks (recording.md, Threads and waits), and
"not having seen an order is evidence only where it would have been seen" (semantics.md §1).
Situation: in one step, a parallel stream sends an Ack for one element and a Release later. The JDK guarantees
that order: by forEachOrdered, by the last merge of reduce, or by a CountedCompleter's onCompletion.
Control: CONTROL=1 makes the streams and the parts sequential.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import BOTH_WAYS, Run

with Run("ParallelParts", BOTH_WAYS) as run:
    code = run.verdicts()
sys.exit(code)
