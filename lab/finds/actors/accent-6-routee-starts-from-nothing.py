#!/usr/bin/env python3
"""The routees of a top-level classic pool do not start after the step that spawned the pool.

Promise: spawning is a message, and routers are transport (docs/semantics.md).
Situation: an actor gets an ack, and gives a pool to `system.actorOf`. A routee's `preStart` sends.
Control: the same actor is spawned with no pool.
"""

import sys

sys.dont_write_bytecode = True
from framework_builds import play

play("pekko", "Routees.scala", "../services/paid.rules")
