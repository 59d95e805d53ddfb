"""The set-ups of other folders that these scripts use, and the replacement of a monitor."""

import sys

sys.path += ["lab/finds/clients"]
from disks import filled, small_disks
from harbour import Run
from harness.script import give_up, wait_for
from quay import SEARCHED_IN_MEMORY, QuayRig

__all__ = ["QuayRig", "Run", "SEARCHED_IN_MEMORY", "filled", "replace", "small_disks"]


def replace(rig: QuayRig, old: int, new: int, limit: float) -> bool:
    """Starts the successor, and returns whether the old monitor left within `limit` seconds."""
    rig.start([new])
    if rig.run("monitors", "replace", rig.address(old), rig.address(new)).returncode:
        give_up("the replacement was refused")
    rig.members = [it for it in rig.members if it != old] + [new]

    def has_left() -> bool:
        status = rig.get(rig.members[0], "status")
        return bool(status) and all(it["name"] != rig.address(old) for it in status["monitors"])

    return bool(wait_for(has_left, limit))
