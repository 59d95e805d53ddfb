#!/usr/bin/env python3
"""
A lone monitor gets a second with `monitors add`, and is removed as soon as that one votes. It is
stopped once the removal has returned. Every match that was open must get its report, with a whole
chain. CONTROL=1 waits for `steady` before the removal.
"""

import sys

sys.dont_write_bytecode = True
import json
import time
import urllib.error
import urllib.request

from harness.api import change_headers
from harness.script import CONTROL, PORT, say
from harness.setups.upkeep import Rig

# Only the flows that skip the payment break it, 50 s after their release.
RULE = """rule noted {
  when Dock receives Skip(id: s)
  must be followed by Payment sends Ack(id: s) within 50s
}
"""


def remove(name):
    address = f"http://127.0.0.1:{PORT + 3}/api/v1/monitors/remove"
    body = json.dumps({"name": name}).encode()
    for _ in range(20):
        request = urllib.request.Request(address, body, change_headers(address))
        try:
            urllib.request.urlopen(request, timeout=20).close()
            return say("removed", name)
        except urllib.error.HTTPError as refusal:
            if refusal.code != 503:
                raise
    sys.exit(print(name, "was never removed") or 1)


with Rig() as rig:
    rig.members = [0]
    rig.start()
    rig.require_ready()
    rig.apply(RULE)
    rig.members = [0, 1]
    app = rig.app("shop", 1000)
    began = time.time() + 3
    time.sleep(42)
    rig.run("monitors", "add", rig.address(1))
    rig.start([1])
    deadline = time.time() + 60
    while sum(it["voter"] for it in rig.status()["monitors"]) < 2:
        if time.time() > deadline:
            sys.exit(print("the second monitor got no vote") or 2)
        time.sleep(0.05)
    if CONTROL:
        time.sleep(3)
        say("steady:", rig.await_ready(rig.members, 60, "steady"))
    say(rig.status().get("warning"))
    remove(rig.address(0))
    rig.stop([0])
    moved, rig.members = time.time(), [1]
    time.sleep(56)
    rig.show_gaps()
    result = rig.check(app, "noted", after=began, before=moved)
    cut = [report for report in rig.listed("reports") if not report["complete"]]
unreported = result["violations"] - result["reported"]
print(
    f"{unreported} of {result['violations']} violations have no report; {len(cut)} chains are cut"
)
sys.exit(1 if unreported or cut or result["false"] else 0)
