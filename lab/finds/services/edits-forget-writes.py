#!/usr/bin/env python3
"""A busy journal, and 55 edits of a comment in the rules. Half a minute later a JVM with no agent
persists payments, and the monitored JVM recovers them and releases. No process fails.

CONTROL=1 applies the same text each time.
"""

import json
import sys
import time
import urllib.request

sys.dont_write_bytecode = True
from harness.api import change_headers
from harness import stores
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

RULES = "".join(
    f"""
rule {name} {{
  when any receives Release(k: k)
  {must} be preceded by any receives Pay(k: k) within 20s
}}
"""
    for name, must in (("paid", "must"), ("not-paid", "must not"))
)
KEYS = [f"order-{number}" for number in range(20)]


def each(program, message, rest):
    program.tell("\n".join(f"{key} {message}@stored:{key} {rest}" for key in KEYS))
    program.wait_for(f"got {message}", len(KEYS))
    time.sleep(2)


def apply(run, text):
    body = json.dumps({"name": "case.rules", "text": text}).encode()
    address = f"http://127.0.0.1:{run.api_port(0)}/api/v1/rules"
    request = urllib.request.Request(address, body, change_headers(address))
    urllib.request.urlopen(request, timeout=20).close()


class RoomyRun(FleetRun):
    """Its monitor has room to remember every write."""

    def causeline(self, *arguments):
        return super().causeline(*("1500m" if it == "384m" else it for it in arguments))


with RoomyRun(RULES, "--monitors", 1) as run:
    shop = stores.start(run, "shop", 0)
    shop.tell("cache other")
    time.sleep(4)
    for number in range(160):
        shop.tell("other Close@own:cache-other")
        shop.wait_for("got Close", number + 1)
        time.sleep(0.25)
    for number in range(55):
        apply(run, RULES + f"# {0 if CONTROL else number}\n")
        time.sleep(0.3)
    till = run.start("till", 1, seeds=[1], system="till", agent=None)
    time.sleep(30)
    till.wait_for("up")
    each(till, "Pay", "stop")
    each(shop, "Hop", "Release@own:dock")
    if {line.split()[1] for line in shop.lines("held")} != {"1"}:
        give_up("the two JVMs do not share their journal")
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "not-paid", "Release", KEYS)

false = reported(reports, "paid")
print(f"Of {len(KEYS)} paid orders: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if false or silent else 0)
