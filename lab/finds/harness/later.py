"""Restarts the monitors under libfaketime, which stands for hours in which they were stopped."""

import glob
import os
import time
from collections.abc import Callable

from .script import give_up, instant, wait_for
from .setups.upkeep import Rig


def clock_ahead(offset: float) -> dict[str, str]:
    """The environment of a process whose wall clock is `offset` seconds ahead."""
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or give_up("no libfaketime")
    return {
        "LD_PRELOAD": library[0],
        "FAKETIME": f"+{int(offset)}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def require_later(rig: Rig, offset: float) -> None:
    """Gives up unless the cluster is ready, and has checked up to `offset` seconds from now."""
    rig.require_ready()
    target = time.time() + offset - 10
    if not wait_for(lambda: instant(rig.status()["checkedThrough"]) > target, 30):
        give_up(f"the cluster's time has not moved by {offset} s, so the run shows nothing")


def restart_later(
    rig: Rig, offset: float, between: Callable[[], object] = lambda: None, only_clocks: bool = False
) -> None:
    """Stops all monitors, and starts them with clocks that are `offset` seconds ahead."""
    settings = clock_ahead(offset)
    rig.stop()
    between()
    for member in [] if only_clocks else rig.members:
        # With this file a monitor would see that only its wall clock has moved.
        (rig.data(member) / "time").unlink(missing_ok=True)
    os.environ.update(settings)
    rig.start()
    for name in settings:
        del os.environ[name]
    time.sleep(1)
