#!/usr/bin/env python3
"""A router inside `withMdc` with a fixed map counts as a receiver of each message.

Promise: a router is transport, unless code of yours is around it (docs/recording.md).
Situation: a pool has a fixed logging context, and a rule forbids that a job is received twice.
Control: the pool has no logging context.
"""

import sys

sys.dont_write_bytecode = True
from wrapped_service import play

play("Logged.scala", "once.rules")
