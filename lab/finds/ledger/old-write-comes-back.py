#!/usr/bin/env python3
"""A client's change goes to a paused monitor, times out, and is repeated on another. A later change
is confirmed. Then the paused monitor resumes. CONTROL=1 sends nothing to the paused monitor."""

import json
import sys
import time
from http.client import HTTPConnection

sys.dont_write_bytecode = True
from harness.api import change_headers, http
from harness.script import CONTROL
from harness.setups.till import PAID, TillRun

NEWER = (
    PAID
    + "rule answered {\n  when Till sends Ask(order: o)\n  must be followed by any sends Answer(order: o) within 2s\n}\n"
)
CASES = [
    (
        "switches",
        {"scope": "fleet", "name": "", "on": False},
        {"scope": "fleet", "name": "", "on": True},
        lambda run: run.get("status")["off"],
        [],
    ),
    (
        "rules",
        {"name": "old", "text": PAID},
        {"name": "new", "text": NEWER},
        lambda run: [it["name"] for it in run.get("status")["rules"]],
        ["paid", "answered"],
    ),
]

with TillRun() as run:
    run.up()
    undone = 0
    for path, first, second, read, expected in CASES * 2:
        run.await_steady()
        paused = (run.leader() + 1) % 5
        other = f"{run.url((paused + 1) % 5)}/api/v1/{path}"
        # As the causeline command does, the client asks `ready` and then keeps the connection.
        connection = HTTPConnection(run.url(paused).removeprefix("http://"), timeout=3)
        connection.request("GET", "/api/v1/ready")
        connection.getresponse().read()
        headers = change_headers(f"{run.url(paused)}/api/v1/{path}")
        run.pause(run.pid(paused))
        if not CONTROL:
            connection.request("POST", f"/api/v1/{path}", json.dumps(first), headers)
            try:
                connection.getresponse()
            except TimeoutError:
                pass
        connection.close()
        assert http(other, first, timeout=15)[0] == 200
        assert http(other, second, timeout=15)[0] == 200
        time.sleep(5)
        before = read(run)
        run.resume(run.pid(paused))
        time.sleep(8)
        after = read(run)
        print(f"{path}: confirmed {before}; after the monitor resumed {after}")
        undone += before == expected and after != expected
print(f"{undone} of {2 * len(CASES)} confirmed changes were undone")
sys.exit(1 if undone else 0)
