#!/usr/bin/env python3
"""A member is cut off from the cluster and the monitors, but not from the journal. It is removed, and then recovers bookings and takes their payments.

CONTROL=1 lets it reach the monitors. The script needs root, for a network namespace of its own.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, enter_own_network, missed

RULES = """
rule paid {
  when any receives Book(k: k)
  must be followed by any receives Pay(k: k) within 8s
}
rule not-paid {
  when any receives Book(k: k)
  must not be followed by any receives Pay(k: k) within 8s
}
"""
KEYS = [f"order-{number}" for number in range(20)]
USER = 65534
OPTIONS = ["-Dpekko.cluster.downing-provider-class="]

enter_own_network()
with FleetRun(RULES, "--tls") as run:
    os.umask(0)
    first = run.start("first", 0, options=OPTIONS)
    second = run.start("second", 1, options=OPTIONS, user=USER)
    for member in (first, second):
        member.wait_for("up", 2)
    time.sleep(4)
    second.tell("other Hop@stored:other")
    time.sleep(4)
    run.cut_members_off([1], [0], True)
    if not CONTROL:
        run.cut_user_off(USER, True)
    time.sleep(10)
    first.tell(f"down shop@{run.address(1)}")
    first.wait_for("removed")
    time.sleep(20)
    first.tell("\n".join(f"{key} Book@stored:{key} stop" for key in KEYS))
    first.wait_for("got Book", len(KEYS))
    time.sleep(2)
    second.tell("\n".join(f"{key} Pay@stored:{key}" for key in KEYS))
    second.wait_for("got Pay", len(KEYS))
    reports, gaps = run.settle()
    if [line.split()[1] for line in second.lines("held")].count("1") != len(KEYS):
        give_up("an actor has not recovered its booking")
    silent = missed(run, reports, gaps, "not-paid", "Book", KEYS)

false = reported(reports, "paid")
print(f"Of {len(KEYS)} paid orders: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if false or silent else 0)
