#!/usr/bin/env python3
"""
Monitors go from 0.3.0 to the present release one at a time, the leader last. Meanwhile one node is
silent for a while, and is checked late. Afterwards all monitors must give one feed, and a webhook
must have every report. OLD_030 may name a built checkout. CONTROL=1 leaves out the silence.
If the monitors do not work side by side, all are upgraded at once.
"""

import sys

sys.dont_write_bytecode = True
import os
import signal
import time

from harness.pair import DOCK, Jvm
from harness.feeds import Receiver, equal_feeds, feed, leader
from harness.script import CONTROL, PORT, say, wait_for
from harness.setups.upkeep import Rig

# Every flow breaks it.
RULE = """rule not-acked-first {
  when Dock sends Release(id: s)
  must not be preceded by Dock receives Ack(id: s) within 20s
}
"""


def upgrade(rig, indexes):
    rig.stop(indexes)
    rig.start(indexes, options=options)
    if not rig.await_ready(limit=45):
        rig.stop()
        rig.start(options=options)
        rig.require_ready()
    rig.await_ready(limit=60, path="steady")
    say("upgraded", indexes)


with Rig() as rig:
    present = rig.program, rig.home
    receiver = Receiver(PORT + 95)
    options = ["--webhook", receiver.url]
    rig.use_release("0.3.0")
    rig.start(options=options)
    rig.require_ready()
    rig.apply(RULE)
    rig.program, rig.home = present
    last = leader(rig)
    for index in rig.members:
        if index != last:
            upgrade(rig, [index])
    dock, bank = Jvm(rig, "dock", "dock", DOCK), Jvm(rig, "bank", "bank", DOCK + 1, DOCK, 1000)
    wait_for(lambda: receiver.ids, 60)
    agent = bank.agents_process()
    os.kill(agent, 0 if CONTROL else signal.SIGSTOP)
    time.sleep(20)
    os.kill(agent, signal.SIGCONT)
    time.sleep(20)
    say("monitor", leader(rig), "leads; monitor", last, "is the last of 0.3.0")
    upgrade(rig, [last])
    time.sleep(15)
    bank.exit()
    time.sleep(9)
    dock.exit()
    time.sleep(10)
    equal = equal_feeds(rig, 10)
    feeds = [feed(rig, index) for index in rig.members]
    for index, items in enumerate(feeds):
        events = sum(len(item["events"]) for kind, item in items.values() if kind == "report")
        say(f"monitor {index}: {len(items)} items, the last at {max(items)}, {events} events")
    stored = {item["id"] for kind, item in feeds[0].values() if kind == "report"}
    wait_for(lambda: stored <= set(receiver.ids), 20)
    lacking = stored - set(receiver.ids)
if not stored:
    sys.exit(print("there is no report, so the run shows nothing") or 2)
print("the feeds", "are equal;" if equal else "differ;", end=" ")
print(f"the webhook never got {len(lacking)} of {len(stored)} reports")
sys.exit(0 if equal and not lacking else 1)
