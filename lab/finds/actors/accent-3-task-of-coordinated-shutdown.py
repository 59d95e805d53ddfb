#!/usr/bin/env python3
"""A task of the coordinated shutdown does not come after the step that added it.

Promise: where the framework hands something on unrecorded, the past is unknown (docs/semantics.md).
Situation: an actor gets an ack and calls `addTask` or `addCancellableTask`. The task sends.
Control: the same function is a callback of a future that the shutdown completes.
"""

import sys

sys.dont_write_bytecode = True
from framework_builds import play

play("pekko", "ShutdownTask.scala", "../services/paid.rules", may_have_gaps=("task", "cancellable"))
