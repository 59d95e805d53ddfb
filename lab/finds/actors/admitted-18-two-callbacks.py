#!/usr/bin/env python3
"""A callback that is never given a reply adds a receive of it, or takes one away.

A receive is "a callback of your own that is given a reply", or the first read of an ask's reply (recording.md).

One callback reads the Ack and releases. Another is a Runnable that only stops a clock. On an ask it makes the one Ack
count twice. On an `allOf` it takes the only receive, so the callback that reads the Ack has none. The verdicts must be
those without it. CONTROL=1 leaves that callback out.
"""

import sys

sys.dont_write_bytecode = True
from runner import main

main("two-callbacks")
