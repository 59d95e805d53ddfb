#!/usr/bin/env python3
"""The messages of `watchWith`, a typed receive timeout and an adapted `pipeToSelf` are received but never sent.

Held and violated are said only if they are true whatever the monitor did not see (semantics.md, 3).

An actor arranges to get Expired in each of these ways, and gets it. One rule wants `any sends Expired`, and another
forbids it. They must be decided as for a timer's message, or be under a gap, as for other events that are never
recorded. CONTROL=1 has only the timer.
"""

import sys

sys.dont_write_bytecode = True
from runner import GAP, main

main("made-by-the-receiver", [GAP])
