#!/usr/bin/env python3
"""A change waits behind a slow read on its connection, while a later change is acknowledged.

It must not undo that one. With CONTROL=1 it has a connection of its own, and does not wait.
"""

import json
import socket
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.faults import FaultyCluster

with FaultyCluster(network=True) as c:
    c.start(c.members)
    c.await_ready()
    off = json.dumps({"scope": "fleet", "name": "", "on": False})
    read = "GET /api/v1/changes?waitMs=4000 HTTP/1.1\r\nHost: monitor\r\n\r\n"
    change = (
        "POST /api/v1/switches HTTP/1.1\r\nHost: monitor\r\nContent-Type: application/json\r\n"
        f"Causeline-Basis: {c.client(0).basis()}\r\n"
        f"Connection: close\r\nContent-Length: {len(off)}\r\n\r\n{off}"
    )
    with c.tls.wrap_socket(socket.create_connection((c.host(0), c.port(0) + 3), 30)) as link:
        if not CONTROL:
            link.sendall(read.encode())
        link.sendall(change.encode())
        time.sleep(1)
        assert c.call(1, "switches", {"scope": "fleet", "name": "", "on": True})[0] == 200
        answers = link.makefile().read()
    print("the earlier change was answered", answers.rpartition("HTTP/1.1 ")[2][:3])
    time.sleep(1)
    undone = bool(c.status()["off"])
    print("the later change was", "undone" if undone else "kept")
    sys.exit(1 if undone else 0)
