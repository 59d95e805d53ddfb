#!/usr/bin/env python3
"""
The admin's key.pem is taken from a .p12 file with `openssl pkcs12 -nocerts -nodes`. That gives
unencrypted PKCS #8 after a few lines of "Bag Attributes". The command must take it.
CONTROL=1 removes those lines.
"""

import sys

sys.dont_write_bytecode = True

from authority import OwnAuthority
from harness.script import CONTROL, give_up

with OwnAuthority() as rig:
    rig.members = [0]
    rig.begin()
    rig.openssl("pkcs12 -export -in admin/cert.pem -inkey admin/key.pem -passout pass: -out a.p12")
    rig.openssl("pkcs12 -in a.p12 -passin pass: -nocerts -nodes -out admin/key.pem")
    if CONTROL:
        key = rig.issued / "admin/key.pem"
        key.write_text("".join(key.read_text().partition("-----BEGIN")[1:]))
    rig.hand_out("admin")
    if not rig.status():
        give_up("Python's own client cannot use the key")
    refused = rig.run("status").returncode
sys.exit(1 if refused else 0)
