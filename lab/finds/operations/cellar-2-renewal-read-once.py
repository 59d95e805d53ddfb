#!/usr/bin/env python3
"""
An operator copies a renewal as files that the monitor may not read, and hands them over with chown
a few seconds later. The monitor must come to use them. CONTROL=1 runs chown before the copy.
"""

import sys

sys.dont_write_bytecode = True
import os
import time

from authority import OwnAuthority
from harness.script import CONTROL, say

FILES = ("key.pem", "cert.pem")
NOBODY = 65534


class Unprivileged(OwnAuthority):
    """The monitor is root without its rights, so the operator's files belong to another user."""

    def monitor_command(self, monitor: int) -> list[object]:
        return ["setpriv", "--bounding-set=-all", *super().monitor_command(monitor)]


with Unprivileged() as rig:
    rig.members = [0]
    rig.begin()
    rig.renew("monitor")
    for name in FILES:
        os.chown(rig.issued / "monitor" / name, 0 if CONTROL else NOBODY, -1)
        os.replace(rig.issued / "monitor" / name, rig.keys / "monitor" / name)
    time.sleep(8)
    for name in FILES:
        os.chown(rig.keys / "monitor" / name, 0, -1)
    renewed = rig.shows_renewal("certificate", 60)
    say([line for line in rig.log_of(0).splitlines() if "credentials" in line])
print("the monitor uses the", "new" if renewed else "old", "certificate")
sys.exit(0 if renewed else 1)
