"""Compares what a silence's gaps say of late checking with the shop's own log."""

import sys
import time
from typing import NoReturn

from harness.reports import covers_time
from harness.script import give_up, instant, wait_for
from harness.setups.upkeep import App, Rig

KEY_RANGES = 60


def stands_for(gap: dict, key: int, at: float) -> bool:
    late = gap.get("checkedLate", {})
    return (
        covers_time(gap, at, 0.3)
        and not gap.get("beforeJoining")
        and any(one.get("s", key) == key for one in gap.get("keys") or [{}])
        and (any(late.values()) or len(late) < len(gap.get("keyRanges") or range(KEY_RANGES)))
    )


def judge(rig: Rig, shop: App) -> NoReturn:
    """Call it when the silence ends."""
    resumed = time.time()
    if not wait_for(lambda: instant(rig.status()["checkedThrough"]) > resumed + 25, 70):
        give_up("checkedThrough did not reach the end of the run")
    gaps = rig.listed("gaps")
    told = {it["bindings"]["s"] for it in rig.listed("reports")}
    broken = [(key, at) for key, bad, at in shop.flows() if bad and at < resumed]
    missed = [
        key
        for key, at in broken
        if key not in told and not any(stands_for(it, key, at) for it in gaps)
    ]
    stories = [rig.run("trace", "--key", key, "--since", "1h", quiet=True) for key in missed[-3:]]
    held = sum(" held" in story.text for story in stories)
    rig.run("gaps")
    print(
        f"{len(missed)} of {len(broken)} violations have no report, under gaps that say that they were"
        f" checked late with nothing left. {held} of {len(stories)} stories of them say `held`"
    )
    sys.exit(1 if missed else 0)
