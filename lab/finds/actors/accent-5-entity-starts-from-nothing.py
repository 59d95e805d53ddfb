#!/usr/bin/env python3
"""An entity's start does not come after the message that started it, and its past passes for known.

Promise: what the framework sends in answer to a message is caused by it, or has an unknown past,
and spawning is a message (docs/semantics.md).
Situation: an actor gets an ack, and starts an entity: by its first message, by `StartEntity`, or as
a sharded daemon process. The entity's set-up sends.
Control: the actor spawns the same behavior plainly.
"""

import sys

sys.dont_write_bytecode = True
from framework_builds import play

FLOWS = "first-message", "start-entity", "daemon"
play("pekko", "Started.scala", "../services/paid.rules", FLOWS, may_have_gaps=FLOWS)
