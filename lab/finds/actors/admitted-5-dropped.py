#!/usr/bin/env python3
"""`dead letter` misses messages that Pekko itself publishes to listeners for dead letters.

`dead letter` matches what the framework reports as one, and silent misses are failures (language.md; the brief).

A remote message is too large, a supervisor's stash is full, or a persistent actor's is. Pekko publishes each as
Dropped, as it does for a group router, whose Dropped does match. Each Parcel that the program's own subscriber to
AllDeadLetters gets must be reported. Losses that Pekko does not publish are only counted.
CONTROL=1 has room for every message, and loses only those to a stopped actor.
"""

import sys

sys.dont_write_bytecode = True
from runner import main

main("dropped")
