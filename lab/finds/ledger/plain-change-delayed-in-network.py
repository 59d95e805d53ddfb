#!/usr/bin/env python3
"""A change waits in a proxy until a later one is acknowledged. It must not undo that one.

One is sent with no Causeline-Basis, and one with it. CONTROL=1 lets the proxy pass each on before the later one is sent.
"""

import contextlib
import json
import socket
import sys
import urllib.request

sys.dont_write_bytecode = True
from harness.api import OPENER, change_headers, http
from harness.script import CONTROL, PORT, give_up
from harness.setups.till import PAID, TillRun

EARLIER, LATER = "# earlier\n" + PAID, "# later\n" + PAID


def held_in_proxy(headers: dict[str, str]) -> bytes:
    body = json.dumps({"name": "a", "text": EARLIER}).encode()
    address = f"http://127.0.0.1:{PORT + 90}/api/v1/rules"
    with contextlib.suppress(TimeoutError):
        OPENER.open(urllib.request.Request(address, body, headers), timeout=1)
    return proxy.accept()[0].makefile("rb").read()


def pass_on(request: bytes) -> None:
    with socket.create_connection(("127.0.0.1", run.api_port(0)), 30) as monitor:
        monitor.sendall(request)
        print("the delayed change got:", monitor.makefile().readline().strip())


undone = 0
with TillRun() as run, socket.create_server(("127.0.0.1", PORT + 90)) as proxy:
    run.up(PAID, 1)
    url = run.url(0) + "/api/v1/rules"
    for has_basis in False, True:
        held = held_in_proxy(
            change_headers(url) if has_basis else {"Content-Type": "application/json"}
        )
        if CONTROL:
            pass_on(held)
        if http(url, {"name": "b", "text": LATER}, timeout=30)[0] != 200:
            give_up("the later change was not acknowledged")
        if not CONTROL:
            pass_on(held)
        undone += run.get("rules")["text"] != LATER
print(f"{undone} of 2 later changes were undone")
sys.exit(1 if undone else 0)
