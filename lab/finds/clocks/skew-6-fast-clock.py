#!/usr/bin/env python3
"""As skew-6-both, but the wall clock was as fast as the pause is long, and so is right after it."""

import importlib
import sys

sys.dont_write_bytecode = True
from machines import Machines

member, receives = Machines.member, Machines.receives


def member_with_a_fast_clock(run, name, clocks):
    clocks.change(wall=30)
    return member(run, name, clocks=clocks)


Machines.member = member_with_a_fast_clock
Machines.receives = lambda run: [got._replace(at=got.at - 30) for got in receives(run)]
importlib.import_module("skew-6-both-clocks")
