#!/usr/bin/env python3
"""As skew-4, but the successor runs in another boot. The argument says what the wall clock does in
the freeze: it `runs` on, `stops` for good, or stops and is `reset` by the reboot."""

import importlib
import sys

sys.dont_write_bytecode = True
from clocks import Clocks
from machines import Machines

WALL = sys.argv[1]
BOOT = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
change, member = Clocks.change, Machines.member


def member_of_its_boot(run, name, *number, before, clocks, **settings):
    boot = run.work / f"{name}.boot"
    boot.write_text(name)
    if name == "successor" and WALL == "reset":
        change(clocks, wall=-clocks.wall_ahead / 1e9)
    before = [*before, "sh", "-c", BOOT, str(boot)]
    return member(run, name, *number, before=before, clocks=clocks, **settings)


Machines.member = member_of_its_boot
if WALL == "runs":
    Clocks.change = lambda clocks, monotonic=0, wall=0: change(clocks, monotonic)
importlib.import_module("skew-4-spool-keeps-stale-times")
