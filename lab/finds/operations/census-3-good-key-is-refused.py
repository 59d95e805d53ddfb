#!/usr/bin/env python3
"""
Promise (docs/deployment.md): an operator's own authority works, and only a monitor's key is limited.

The arguments are a role, `admin` or `agent`, and its key's kind, `ed25519` or `p521`. The command must
list the application's violations. CONTROL=1 gives that role a P-256 key.
"""

import sys

sys.dont_write_bytecode = True
from authority import P256, OwnAuthority
from harness.script import CONTROL, say, wait_for

KEYS = {"p521": "EC -pkeyopt ec_paramgen_curve:P-521", "ed25519": "ed25519"}
role, kind = sys.argv[1:]

with OwnAuthority() as rig:
    rig.members = [0]
    rig.begin()
    rig.renew(role, P256 if CONTROL else KEYS[kind])
    rig.hand_out(role)
    app = rig.app("shop", 1000)
    is_listed = wait_for(lambda: "paid" in rig.run("reports", quiet=True).stdout, 30, 2)
    say(app.warnings())
    rig.run("gaps")
print("The violations are", "listed" if is_listed else "not listed")
sys.exit(0 if is_listed else 1)
