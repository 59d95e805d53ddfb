#!/usr/bin/env python3
"""A member is cut off from the cluster and the monitors, but not from the journal. It is removed, and goes on taking payments.

Another member recovers them and releases the goods. Earlier, some other actor has persisted 3,000 events at once.
CONTROL=1 leaves out those events. The script needs root, for a network namespace of its own.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, enter_own_network, missed

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 8s
}
rule not-paid-first {
  when any receives Release(k: k)
  must not be preceded by any receives Pay(k: k) within 8s
}
"""
KEYS = [f"order-{number}" for number in range(20)]
USER = 65534
OPTIONS = ["-Dpekko.cluster.downing-provider-class="]

enter_own_network()
with FleetRun(RULES, "--tls") as run:
    os.umask(0)
    first = stores.start(run, "first", 0, options=OPTIONS)
    second = run.start("second", 1, options=OPTIONS, user=USER)
    for member in (first, second):
        member.wait_for("up", 2)
    time.sleep(4)
    first.tell("cache other\nother " + ("Book" if CONTROL else "Close") + "@own:cache-other")
    second.tell("other Hop@stored:other")
    time.sleep(4)
    run.cut_members_off([1], [0], True)
    run.cut_user_off(USER, True)
    time.sleep(10)
    first.tell(f"down shop@{run.address(1)}")
    first.wait_for("removed")
    time.sleep(20)
    second.tell("\n".join(f"{key} Pay@stored:{key} stop" for key in KEYS))
    second.wait_for("got Pay", len(KEYS))
    time.sleep(2)
    first.tell("\n".join(f"{key} Hop@stored:{key} Release@own:dock-{key}" for key in KEYS))
    first.wait_for("got Release", len(KEYS))
    if any(line.split()[1] != "1" for line in first.lines("held")):
        give_up("an actor has not recovered its payment")
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "not-paid-first", "Release", KEYS)
    run.cut_user_off(USER, False)

false = reported(reports, "paid-first")
print(f"Of {len(KEYS)} paid orders: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if false or silent else 0)
