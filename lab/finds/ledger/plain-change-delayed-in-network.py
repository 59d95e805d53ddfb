#!/usr/bin/env python3
"""A change with no Causeline-Basis waits in a proxy until a later one is acknowledged. It should not undo that one.

CONTROL=1 lets the proxy pass it on before the later one is sent.
"""

import socket
import sys

sys.dont_write_bytecode = True
from harness.api import http
from harness.script import CONTROL, PORT, give_up
from harness.setups.till import PAID, TillRun

EARLIER, LATER = "# earlier\n" + PAID, "# later\n" + PAID


def pass_on(request: bytes) -> None:
    with socket.create_connection(("127.0.0.1", run.api_port(0)), 30) as monitor:
        monitor.sendall(request)
        print("the delayed change got:", monitor.makefile().readline().strip())


with TillRun() as run, socket.create_server(("127.0.0.1", PORT + 90)) as proxy:
    run.up(PAID, 1)
    http(f"http://127.0.0.1:{PORT + 90}/api/v1/rules", {"name": "a", "text": EARLIER}, timeout=1)
    held = proxy.accept()[0].makefile("rb").read()
    if CONTROL:
        pass_on(held)
    if http(run.url(0) + "/api/v1/rules", {"name": "b", "text": LATER}, timeout=30)[0] != 200:
        give_up("the later change was not acknowledged")
    if not CONTROL:
        pass_on(held)
    text = run.get("rules")["text"]
print(f"the installed file begins with: {text.splitlines()[0]}")
sys.exit(0 if text == LATER else 1)
