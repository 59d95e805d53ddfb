#!/usr/bin/env python3
"""
Promise (docs/deployment.md): an operator's own authority works.

That authority signs the agents' certificate with SHA-224, and a first JVM is checked. A health
check with no certificate then calls the agents' port from that host. The next JVM must be checked too.

CONTROL=1 leaves the health check out.
"""

import contextlib
import socket
import ssl
import sys

sys.dont_write_bytecode = True
from authority import OwnAuthority
from harness.script import CONTROL, give_up, say, wait_for


def joins(name: str, first: int) -> bool:
    app = rig.app(name, first)
    joined = wait_for(lambda: name in [it["name"] for it in rig.status()["nodes"]], 30, 1)
    say(name, app.warnings())
    app.exit()
    return bool(joined)


def check_health() -> None:
    context = ssl.create_default_context(cafile=rig.issued / "ca.pem")
    with contextlib.suppress(OSError), socket.create_connection((rig.host(0), rig.port(0))) as raw:
        context.wrap_socket(raw, server_hostname=rig.host(0)).recv(1)


with OwnAuthority() as rig:
    rig.members = [0]
    rig.openssl("req -new -key agent/key.pem -subj /OU=agent/CN=agent -out request")
    rig.openssl("x509 -req -in request -CA ca.pem -CAkey ca.key -sha224 -out agent/cert.pem")
    rig.hand_out("agent")
    rig.begin()
    if not joins("first", 1000):
        give_up("the first JVM did not join")
    if not CONTROL:
        check_health()
    has_joined = joins("second", 2000)
print("The second JVM", "joins" if has_joined else "is refused")
sys.exit(0 if has_joined else 1)
