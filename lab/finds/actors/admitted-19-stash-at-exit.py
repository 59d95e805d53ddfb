#!/usr/bin/env python3
"""A message that was about to be stashed when its JVM exited is reported as handled too early.

"A receive is settled when its handler first sends, or ends. Until then a verdict that rests on it waits, or is a
suspect" (semantics.md, 1).

A correct gate looks each early Release up for a second, and then stashes it. The JVM exits during the look-up. Nobody
can know what the handler would have done, so a gap is honest. CONTROL=1 exits once the gates have stashed.
"""

import sys

sys.dont_write_bytecode = True
from runner import GAP, main

main("stash-at-exit", [GAP])
