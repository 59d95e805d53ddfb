#!/usr/bin/env python3
"""A task whose giver is unknown counts as surely not the giver's.

A verdict that depends on such a task is unchecked (recording.md, What is unchecked).

A shipment puts a task straight in a pool's queue, or hands on what `shutdownNow` returned. The task sends Release. One
rule wants `Shipment sends Release`, and another forbids it. The agent knows that it does not know the giver, so a gap
is honest. CONTROL=1 gives each task by `execute`.
"""

import sys

sys.dont_write_bytecode = True
from runner import GAP, main

main("straight-in-the-queue", [GAP])
