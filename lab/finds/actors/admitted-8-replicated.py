#!/usr/bin/env python3
"""A replica's write of a replicated event is no `persists` event, and there is no gap.

`persists` matches an event once its journal has confirmed the write (language.md, Patterns).

The east replica persists Booked, and the west one then writes it to its own journal. One rule wants that write, and
another forbids it. Both must be decided rightly, or be under a gap, since replicated event sourcing is untested.
CONTROL=1 gives the command to the west replica.
"""

import sys

sys.dont_write_bytecode = True
from runner import GAP, main

main("replicated", [GAP])
