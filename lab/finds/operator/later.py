"""Restarts the monitors under libfaketime, which stands for hours in which they were stopped."""

import glob
import os
import sys
import time


def give_up(why):
    sys.exit(print(why) or 2)


def restart_later(rig, offset, between=lambda: None, only_clocks=False):
    """Stops all monitors, and starts them with clocks that are `offset` seconds ahead."""
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or give_up("no libfaketime")
    settings = {
        "LD_PRELOAD": library[0],
        "FAKETIME": f"+{int(offset)}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    rig.stop()
    between()
    for member in [] if only_clocks else rig.members:
        # With this file a monitor would see that only its wall clock has moved.
        (rig.folder(member) / "time").unlink(missing_ok=True)
    os.environ.update(settings)
    rig.start()
    for name in settings:
        del os.environ[name]
    time.sleep(1)
