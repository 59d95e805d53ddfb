#!/usr/bin/env python3
"""A message that passes `transformMessages` and is unstashed into a router is never received.

Promise: held and violated are said only if they are true (docs/semantics.md).
Situation: Front stashes an order until it becomes a pool, or its group router does until the first
listing.
Control: the order comes when the router is ready.
"""

import sys

sys.dont_write_bytecode = True
from wrapped_service import play

play("StashedBehind.scala", "ordered.rules")
