#!/usr/bin/env python3
"""
A cluster of ten shrinks to five: `monitors/remove` is posted for the five without a vote, each once
the last has succeeded, and again after a 503.
Every match that was open must get its report, with a whole chain.
CONTROL=1 waits for `steady` before each.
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

# Only the flows that skip the payment break it, 60 s after their release.
RULE = """rule noted {
  when Dock receives Skip(id: s)
  must be followed by Payment sends Ack(id: s) within 60s
}
"""


def remove(name):
    address = f"http://127.0.0.1:{PORT + 3}/api/v1/monitors/remove"
    body = json.dumps({"name": name}).encode()
    # A client that has waited for `steady` must not be refused.
    for _ in range(1 if CONTROL else 20):
        request = urllib.request.Request(address, body, change_headers(address))
        try:
            urllib.request.urlopen(request, timeout=20).close()
            return say("removed", name)
        except urllib.error.HTTPError as refusal:
            if refusal.code != 503:
                raise
    sys.exit(print(name, "was never removed") or 1)


with Rig() as rig:
    rig.members = list(range(10))
    rig.start()
    rig.require_ready()
    rig.apply(RULE)
    app = rig.app("shop", 1000)
    began = time.time() + 3
    time.sleep(50)
    for index in range(5, 10):
        if CONTROL or index == 5:
            say("steady:", rig.await_ready([0], 60, "steady"))
        remove(rig.address(index))
    moved, rig.members = time.time(), list(range(5))
    say("steady:", rig.await_ready(rig.members, 60, "steady"))
    rig.stop(range(5, 10))
    time.sleep(max(0, moved + 66 - time.time()))
    say({gap["reason"] for gap in rig.listed("gaps")})
    result = rig.check(app, "noted", after=began, before=moved)
    cut = [report for report in rig.listed("reports") if not report["complete"]]
unreported = result["violations"] - result["reported"]
print(
    f"{unreported} of {result['violations']} violations have no report; {len(cut)} chains are cut"
)
sys.exit(1 if unreported or cut or result["false"] else 0)
