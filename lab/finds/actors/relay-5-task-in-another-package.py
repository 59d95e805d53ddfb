#!/usr/bin/env python3
"""`caused by` is unchecked behind your own task, if its root package has no actor.

Promise: a task that the application gives to a pool is caused by its giver (docs/recording.md).
Situation: as in Play's layout, a class in the package `services` gives a lambda to a pool.
Control: the lambda is in the actors' package.
"""

import sys

sys.dont_write_bytecode = True
from wrapped_service import play

play("Packaged.scala")
