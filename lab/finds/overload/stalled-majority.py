#!/usr/bin/env python3
"""Every violation has its report or its gap within 10 s, so checkedThrough is never older.

`starved` (noted-49): all five monitors run for a twentieth of the time, for 40 s.
`upgrade` (noted-50): monitors of 0.6.0 are upgraded one at a time, and the third takes 15 s.

CONTROL=1 lets them run, or begins with the present release.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, instant, wait_for
from harness.setups.upkeep import PAID, Rig


def age() -> float:
    """Of the latest checkedThrough that any monitor gives."""
    asked = time.time()
    answers = [rig.get(monitor, "status") or {} for monitor in rig.monitors]
    times = [instant(it["checkedThrough"]) for it in answers if it.get("checkedThrough")]
    return asked - max(times or give_up("there is no status"))


def starved() -> None:
    for _ in range(20):
        rig.pause(*([] if CONTROL else rig.members))
        time.sleep(1.9)
        rig.resume(*rig.members)
        time.sleep(0.1)


def upgrade() -> None:
    rig.program, rig.home = present
    for monitor in (0, 1):
        rig.stop([monitor])
        rig.start([monitor])
        rig.await_ready(limit=30)
    rig.stop([2])
    time.sleep(15)


case = globals()[sys.argv[1]]
with Rig() as rig:
    present = rig.program, rig.home
    if case is upgrade and not CONTROL:
        rig.use_release("0.6.0")
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.app("shop", 1000)
    wait_for(lambda: age() < 3, 60) or give_up("the monitors never caught up")
    case()
    oldest = age()
print(f"checkedThrough is {oldest:.0f} s old")
sys.exit(1 if oldest > 10 else 0)
