#!/usr/bin/env python3
"""
Promise (docs/recording.md): what follows `GetRoutees`, or a dead letter, comes after the end of the
actor that it has found gone.

Workers join a classic pool and two groups by `AddRoutee`. Each sends an ack and stops, and its
router drops it. A finder sees that in `Routees`, or by the empty router's dead letter, and only
then sends the release. There is no fault, and none may be reported.

CONTROL=1 finds the worker gone by its path.
"""

import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from loft import PRECEDED, LoftRig

with LoftRig(PRECEDED, *(["path"] if CONTROL else ["pool", "group", "group-letter"])) as rig:
    for verb in "ack", "stop", "look":
        rig.each(verb)
    rig.conclude()
