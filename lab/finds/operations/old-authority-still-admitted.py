#!/usr/bin/env python3
"""A client with the old admin folder reconnects after the authority has been replaced.

Like most TLS clients, it offers its last session. CONTROL=1 offers none.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import socket
import time

from harness.script import CONTROL, PORT, say
from harness.setups.upkeep import PAID, ROLES, SecureRig


def call(context, session, method, path, basis=0):
    """Makes a new connection. Returns the answer's first line and the session."""
    request = (
        f"{method} /api/v1/{path} HTTP/1.1\r\nHost: 127.0.0.1:{PORT + 3}\r\n"
        f"Causeline-Basis: {basis}\r\n"
        "Content-Type: application/json\r\nContent-Length: 2\r\nConnection: close\r\n\r\n{}"
    )
    try:
        with socket.create_connection(("127.0.0.1", PORT + 3), 10) as plain:
            with context.wrap_socket(plain, server_hostname="localhost", session=session) as link:
                link.sendall(request.encode())
                return link.recv(4096).decode().partition("\r\n")[0], link.session
    except OSError as error:
        return repr(error), None


with SecureRig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    old = rig.context()
    answer, session = call(old, None, "GET", "rules")
    if " 200" not in answer:
        sys.exit(print("the first call failed, so the run shows nothing:", answer) or 2)
    shutil.rmtree(rig.issued)
    rig.issue()
    rig.hand_out(*ROLES)
    time.sleep(10)
    rig.require_ready()
    say("every folder is from a new authority, and the monitors accept it")
    answer, session = call(
        old, None if CONTROL else session, "POST", "rules/clear", rig.client(0).basis()
    )
    say("the old admin's `rules clear`:", answer)
    changed = "paid" not in rig.run("rules", "show", quiet=True).text
print(f"{int(changed)} of 1 changes by the replaced authority's admin took effect")
sys.exit(1 if changed else 0)
