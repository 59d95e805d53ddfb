#!/usr/bin/env python3
"""A future that a handler makes and completes before `stash` loses its past for other readers.

Promise: held and violated are said only if they are true (docs/semantics.md).
Situation: a handler puts a future in a cache, completes it and stashes. Another actor reads it.
Control: the handler does not stash.
"""

import sys

sys.dont_write_bytecode = True
from wrapped_service import play

play("SharedPromise.scala", "../services/paid.rules")
