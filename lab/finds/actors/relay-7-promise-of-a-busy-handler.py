#!/usr/bin/env python3
"""A future that a handler makes and completes has an unknown past while that handler runs on.

Promise: a read of a future follows its completion (docs/recording.md).
Situation: an actor that can stash completes a cached future and works on. Another reads it
meanwhile.
Control: the handler returns at once.
"""

import sys

sys.dont_write_bytecode = True
from wrapped_service import play

play("SharedPromise.scala", "../services/paid.rules", ["busy"])
