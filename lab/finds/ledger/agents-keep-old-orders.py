#!/usr/bin/env python3
"""One monitor's disk is full, so it leaves the ledger. Its agents must still get a new rule and `off fleet`. It needs root."""

import shutil
import sys
import time

sys.dont_write_bytecode = True
from harness.network import own_namespaces
from harness.processes import sh
from harness.script import CONTROL, instant, say, wait_for
from harness.setups.faults import REFERENCE, FaultyCluster

NEW = """
rule added {
  when Payment sends CaptureAck(shipment: s)
  must be preceded by Bank sends Debited(shipment: s) within 5s
}
"""

own_namespaces()
sh("ip link set lo up")
with FaultyCluster() as c:
    for i in c.members:
        c.own_disk(i, "600m")
    c.start(c.members)
    c.await_ready()
    c.sim(
        "--rate",
        4000,
        "--nodes",
        10,
        "--seconds",
        150,
        "--bug-rate",
        0.05,
        "--bugs",
        "ACK_BEFORE_DEBIT",
    )
    c.await_load()
    time.sleep(5)
    served = {
        i: [node["name"] for node in c.status()["nodes"] if node.get("intake") == c.address(i)]
        for i in c.members
    }
    victim = max(served, key=lambda i: len(served[i]))
    others = [i for i in c.members if i != victim]
    if not CONTROL:
        for _ in range(2):  # The monitor first gives up its spare file.
            sh(
                f"mount -o remount,size={shutil.disk_usage(c.data(victim)).used + (1 << 20)} {c.data(victim)}"
            )
            time.sleep(1.5)
        say(
            "monitor",
            victim,
            "says:",
            wait_for(lambda: c.call(victim, "status")[1].get("problem"), 20, 0.2),
        )
    time.sleep(8)

    def counts(name=None):
        rules = [
            rule["counts"] for rule in c.status(others)["rules"] if name in (None, rule["name"])
        ]
        return {
            kind: sum(rule[kind] for rule in rules)
            for kind in ("triggers", "violated", "unchecked")
        }

    assert c.call(others[0], "rules", {"name": "r", "text": REFERENCE.read_text() + NEW})[0] == 200
    time.sleep(10)
    before, twin_before = counts("added"), counts("ack-from-bank")
    time.sleep(20)
    say(
        "from 10 to 30 s after it was added, the new rule counted",
        {k: v - before[k] for k, v in counts("added").items()},
        "and an older one on the same trigger",
        {k: v - twin_before[k] for k, v in counts("ack-from-bank").items()},
    )
    behind = sorted(
        {
            node
            for change in c.feed(others[0], "gaps", "&chains=false")
            if "did not yet run" in (gap := change["gap"])["reason"]
            and instant(gap["to"]) - instant(gap["from"]) > 20
            for node in gap["nodes"]
        }
    )
    say(
        "nodes that did not run the new rule after 20 s:",
        behind,
        "and the nodes of monitor",
        victim,
        served[victim],
    )
    assert c.call(others[0], "switches", {"scope": "fleet", "name": "", "on": False})[0] == 200
    time.sleep(10)
    before = counts()["triggers"]
    time.sleep(10)
    more = counts()["triggers"] - before
    off = sorted(
        {
            node
            for change in c.feed(others[0], "gaps", "&chains=false")
            if change["gap"]["to"] is None
            for node in change["gap"].get("nodes") or []
        }
    )
    say("nodes that are off 20 s after `off fleet`:", off)
    print(
        f"{len(behind)} of 10 nodes never got the new rule, and {more} triggers were recorded from 10 to 20 s after `off fleet`"
    )
    sys.exit(1 if behind or more else 0)
