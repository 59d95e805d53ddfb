#!/usr/bin/env python3
"""
Promise (docs/semantics.md): "a wildcard finds gone all that it would have selected, if it selects
none", and `through` passes the framework's answer that an actor is gone.

A worker sends an ack, and stops with its parent. A finder sends `Identify` to `/user/parent/*` or
`/user/par*/worker`, and sends the release on the empty answer. Under `through`, neither may be
reported.

CONTROL=1 asks for `/user/parent/worker`.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from loft import PRECEDED, LoftRig

WAYS = ["path"] if CONTROL else ["wildcard", "wildcard-above"]

with LoftRig(f"{PRECEDED} through Sink", *WAYS) as rig:
    for verb in "ack", "stop-parent", "look":
        rig.each(verb)
    rig.conclude()
