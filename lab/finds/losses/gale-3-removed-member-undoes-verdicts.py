#!/usr/bin/env python3
"""A removed member that returns with a loss puts verdicts in doubt that were given long before.

Promises: no report means health up to `checkedThrough` (docs/promises.md), and a rule's counts are
exact (docs/monitors.md).

The machine of `till` is frozen with its clocks, and its cluster removes it. Twenty orders on `dock`
then hold one rule and are reported under another, with no gap. Later `till` thaws. Its records of
that time are lost, but it was cut off, so the verdicts must stand. CONTROL=1 lets its clocks run on.
It needs a C compiler.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path += ["lab/finds/clocks"]
from clocks import Clocks
from five_monitors import Run

from harness.script import CONTROL, give_up

RULES = """
rule open {
  when any receives Release(k: k)
  must not be preceded by any receives Close(k: k) within 3s
}
rule paid {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 3s
}
"""
KEYS = [f"order-{number}" for number in range(20)]

with Run(RULES) as run:

    def state():
        doubted = {key["k"] for gap in run.gaps() for key in gap.get("keys") or ()}
        return {
            "held": run.counts("open")["held"],
            "violated": run.counts("paid")["violated"],
            "reports": len(run.reports()),
            "with no gap": len(set(KEYS) - doubted),
        }

    clocks = Clocks(run.work, "till")
    machine = ["env", *(f"{name}={value}" for name, value in clocks.environment.items())]
    dock = run.member("dock", 0, bare=False)
    till = run.member("till", 1, bare=False, inside=machine)
    dock.wait_for("up", 2)
    run.settle(6)
    till.signal(signal.SIGSTOP)
    time.sleep(0.1)
    frozen_at = time.time()
    time.sleep(8)
    dock.tell(f"down shop@{run.place(1)}")
    dock.wait_for("removed")
    run.settle(15)
    dock.tell("\n".join(f"{key} Close@own:office" for key in KEYS))
    dock.wait_for("got Close", len(KEYS))
    dock.tell("\n".join(f"{key} Release@Order:{key}" for key in KEYS))
    dock.wait_for("got Release", len(KEYS))
    run.settle(14)
    before = state()
    if set(before.values()) != {len(KEYS)}:
        give_up(f"the orders were not decided: {before}")
    if not CONTROL:
        clocks.change(frozen_at - time.time(), frozen_at - time.time())
    till.signal(signal.SIGCONT)
    run.settle(15)
    after = state()

print(f"Before the member returned: {before}\nAfterwards: {after}")
sys.exit(0 if after == before else 1)
