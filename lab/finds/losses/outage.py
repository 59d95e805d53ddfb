"""Stops the one monitor for a time, while a small shop runs on."""

import os
import sys
import time

sys.dont_write_bytecode = True
os.environ.setdefault("MONITORS", "1")
from harness.script import give_up
from harness.setups.upkeep import PAID, Rig


def main(seconds, log_minutes, owed_from=0):
    """Each violation from the outage's second `owed_from` on must be reported afterwards."""
    with Rig() as rig:
        rig.options = ["--log-minutes", log_minutes]
        rig.start()
        rig.require_ready()
        rig.apply(PAID)
        app = rig.app("shop", 1000)
        time.sleep(8)
        rig.stop()
        began = time.time()
        time.sleep(seconds)
        rig.start()
        rig.require_ready()
        broken = {
            key: at - began
            for key, bad, at in app.flows()
            if bad and owed_from <= at - began <= seconds
        }
        for turn in range(40):
            time.sleep(5)
            busy = any(
                it["figures"].get("partitionsCheckedLate") for it in rig.status()["monitors"]
            )
            told = {report["bindings"]["s"] for report in rig.listed("reports")}
            left = [at for key, at in broken.items() if key not in told]
            if not left or (turn >= 8 and not busy):
                break
        rig.show_gaps()
        result = rig.check(app)
    if not broken or not told or (left and busy):
        give_up("nothing was reported at all, or late checking did not end")
    since = f", from second {min(left):.0f} on" if left else ""
    print(
        f"{len(left)} of {len(broken)} violations in an outage of {seconds} s were never reported{since};"
        f" {result['silent']} silent misses, {result['false']} false reports"
    )
    sys.exit(1 if left or result["silent"] or result["false"] else 0)
