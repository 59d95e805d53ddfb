#!/usr/bin/env python3
"""record-2. A rule that counts the steps of a declared kind is applied while one member's agent
cannot hear of it for a few seconds. The steps that its entities take meanwhile are not counted.

CONTROL=1 lets the agent run.
"""

import json
import signal
import sys
import time
import urllib.request

sys.dont_write_bytecode = True
from harness.api import change_headers
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

BEFORE = """
rule other {
  never any receives Close(k: k)
}
"""
ADDED = """
actor Vip = path "/system/sharding/Order/vip-*"

rule in-time {
  when any receives Book(k: k)
  must be followed by Vip(k) receives Release(k: k) within 2 steps or 15s
}
rule not-too-soon {
  when any receives Book(k: k)
  must not be followed by Vip(k) receives Release(k: k) within 2 steps or 15s
}
"""
KEYS = [f"vip-{number}" for number in range(40)]

with FleetRun(BEFORE) as run:
    near = run.start("near", 0)
    far = run.start("far", 1)
    near.wait_for("up", 2)
    far.wait_for("up", 2)
    near.tell("\n".join(f"{key} Pay@Order:{key}" for key in KEYS))
    time.sleep(10)
    agent = far.agent_pid()
    send_signal(agent, 0 if CONTROL else signal.SIGSTOP)
    began = time.time()
    body = json.dumps({"name": "both.rules", "text": BEFORE + ADDED}).encode()
    address = f"http://127.0.0.1:{run.api_port(0)}/api/v1/rules"
    urllib.request.urlopen(urllib.request.Request(address, body, change_headers(address)))
    time.sleep(0.7)
    # Release is each entity's fifth step after Book: too late for one rule, and fine for the other.
    for key in KEYS:
        hops = " ".join([f"Hop@Order:{key}"] * 4)
        near.tell(f"{key} Book@own:dock {hops} wait:6000 Release@Order:{key}")
    time.sleep(1)
    send_signal(agent, signal.SIGCONT)
    print(f"The rules were applied, and the flows begun, within {time.time() - began:.1f} s")
    reports, gaps = run.settle(18)
    releases = [got for got in run.receives() if got.type == "Release"]
    there = {got.k for got in releases if got.node == "far"}
    if len(releases) < len(KEYS) or not there:
        give_up("the flows did not end, or no entity lived on the second member")
    silent = missed(run, reports, gaps, "in-time", "Book", KEYS)

false = reported(reports, "not-too-soon")
for report in [report for report in reports if report["rule"] == "not-too-soon"][:1]:
    print(report["summary"])
print(
    f"Of {len(KEYS)} releases in step 5, {len(there)} of them on that member:",
    f"{len(silent)} silent misses, {len(false)} false reports",
)
sys.exit(1 if silent or false else 0)
