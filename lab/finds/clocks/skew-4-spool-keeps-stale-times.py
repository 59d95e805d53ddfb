#!/usr/bin/env python3
"""skew-4. A frozen clock on an application's machine gives no false report and no silent miss.

A container has a `spool` volume and its own /dev/shm, and the monitors do not answer it. Its
machine is frozen for 3 s, with its clocks, between twenty payments and their releases, whose
deadline is 2 s. The container is then killed, and its successor ships the spool.

CONTROL=1 lets the container live, so that it ships the same records itself. It needs root, for
`unshare -m`, and a C compiler.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import missed
from machines import Machines

RULES = """
rule released {
  when any receives Pay(k: k)
  must be followed by any receives Release(k: k) within 2s
}
rule not-at-once {
  when any receives Pay(k: k)
  must not be followed by any receives Release(k: k) within 2s
}
"""
KEYS = [f"order-{number}" for number in range(20)]
CONTAINER = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]

with Machines(RULES) as run:
    clocks = Clocks(run.work, "dock")
    settings = {"clocks": clocks, "agent": f",spool={run.work / 'spool'}", "before": CONTAINER}
    dock = run.member("dock", **settings)
    time.sleep(5)
    run.pause(*run.members)
    dock.tell("\n".join(f"{key} Pay@own:dock wait:1000 Release@own:dock" for key in KEYS))
    dock.wait_for("got Pay", len(KEYS))
    if dock.lines("got Release"):
        give_up("a release came too soon")
    clocks.freeze([-dock.process.pid], 3)
    dock.wait_for("got Release", len(KEYS))
    time.sleep(3)
    if not CONTROL:
        dock.signal(signal.SIGKILL)
    run.resume(*run.members)
    run.member("successor", 1, **settings)
    reports, gaps = run.settle(15)
    silent = missed(run, reports, gaps, "released", "Pay", KEYS)

false = reported(reports, "not-at-once")
print(
    f"Of {len(KEYS)} releases that came 4 s after their payment:"
    f" {len(false)} false reports, {len(silent)} silent misses"
)
sys.exit(1 if silent or false else 0)
