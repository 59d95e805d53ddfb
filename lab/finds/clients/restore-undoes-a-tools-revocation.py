#!/usr/bin/env python3
"""The readers' certificate is revoked after the backup. It must still be refused after a restore.

With `elsewhere`, the admin who restores has another folder than the one who revoked.
CONTROL=1 revokes before the backup."""

import shutil
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import execute
from harness.script import CONTROL, give_up
from harness.setups.upkeep import SecureRig


def may_read() -> bool:
    tool = "--cluster", rig.addresses(), "--credentials", rig.issued / "reader"
    return execute(rig.program, "audit", *tool, check=False).returncode == 0


def revoke() -> None:
    if rig.run("revoke", rig.issued / "reader").returncode or may_read():
        give_up("the revocation had no effect")
    time.sleep(2)


with SecureRig() as rig:
    rig.members = [0, 1, 2]
    rig.start()
    rig.require_ready()
    if CONTROL:
        revoke()
    rig.back_up(2)
    if not CONTROL:
        revoke()
    rig.lose_all_disks()
    if "elsewhere" in sys.argv:
        shutil.rmtree(rig.keys / "admin")
        rig.hand_out("admin")
    rig.restore(2)
    works = may_read()
print("The revoked certificate", "works again" if works else "is refused")
sys.exit(1 if works else 0)
