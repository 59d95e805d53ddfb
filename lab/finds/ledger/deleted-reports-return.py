#!/usr/bin/env python3
"""Reports are deleted, the delete is acknowledged, and one monitor is killed. They must stay deleted."""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say
from harness.setups.faults import FaultyCluster

with FaultyCluster() as c:
    c.start(c.members)
    c.await_ready()
    # This bug's reports never grow, so only the takeover can store them again.
    c.sim(
        "--rate",
        5000,
        "--nodes",
        4,
        "--seconds",
        60,
        "--bug-rate",
        0.2,
        "--bugs",
        "TRUCK_SWAPPED_SILENTLY",
    )
    c.await_load()
    time.sleep(15)
    ids = [change["report"]["id"] for change in c.feed(0, "changes/reports", "&chains=false")]
    code, answer = c.call(0, "reports/delete", {"ids": ids})
    if not CONTROL:
        c.kill(4)
    say(f"the delete of {len(ids)} reports answered {code} {answer}")
    assert code == 200 and ids
    time.sleep(10)
    back = set(ids) & {
        change["report"]["id"] for change in c.feed(0, "changes/reports", "&chains=false")
    }
    print(f"{len(back)} of {len(ids)} deleted reports are back")
    sys.exit(1 if back else 0)
