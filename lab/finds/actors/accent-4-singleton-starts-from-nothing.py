#!/usr/bin/env python3
"""A cluster singleton's start does not come after the step that spawned its manager.

Promise: spawning is a message, and what the framework hands on is never a root (docs/semantics.md).
Situation: an actor gets an ack and starts a singleton, on its own node. The singleton's set-up sends.
Control: the actor spawns the same behavior plainly.
"""

import sys

sys.dont_write_bytecode = True
from framework_builds import play

FLOWS = "typed", "classic"
play("pekko", "Started.scala", "../services/paid.rules", FLOWS, may_have_gaps=FLOWS)
