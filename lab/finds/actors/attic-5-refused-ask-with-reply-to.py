#!/usr/bin/env python3
"""
Promise (docs/recording.md): what follows an ask that fails at once comes after its target's end.

A worker sends an ack and stops. A finder asks it with `Patterns.askWithReplyTo`, which fails at
once, and then sends the release. There is no fault, and it may not be reported.

CONTROL=1 uses `Patterns.ask`.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from loft import PRECEDED, LoftRig

with LoftRig(PRECEDED, "ask" if CONTROL else "reply-to") as rig:
    for verb in "ack", "stop", "look":
        rig.each(verb)
    rig.conclude()
