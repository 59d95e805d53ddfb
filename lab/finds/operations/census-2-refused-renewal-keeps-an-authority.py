#!/usr/bin/env python3
"""
Promise (docs/deployment.md): within 5 s after an authority leaves ca.pem, a monitor takes nothing more
from its credentials.

The authority is changed as documented: the new one is added, the certificates are replaced, and the
old one is taken out. Before that last step the monitor gets a further certificate, without its
key. The old administrator must be shut out. CONTROL=1 leaves that certificate out.
"""

import shutil
import sys
import time

sys.dont_write_bytecode = True
from authority import OwnAuthority
from harness.script import CONTROL, give_up, say


def trust(*authorities):
    (rig.keys / "monitor/ca.pem").write_text("".join(authorities))


with OwnAuthority() as rig:
    rig.members = [0]
    rig.begin()
    old = (rig.issued / "ca.pem").read_text()
    rig.openssl("req -x509 -newkey rsa:2048 -nodes -keyout ca.key -subj /CN=next -out ca.pem")
    new = (rig.issued / "ca.pem").read_text()
    (rig.keys / "admin/ca.pem").write_text(old + new)
    trust(old, new)
    rig.renew("monitor")
    for name in ("key.pem", "cert.pem"):
        shutil.copy(rig.issued / "monitor" / name, rig.keys / "monitor")
    if not rig.shows_renewal("certificate", 30):
        give_up("the monitor did not take its new certificate")
    if not CONTROL:
        rig.renew("monitor")
        shutil.copy(rig.issued / "monitor/cert.pem", rig.keys / "monitor")
    trust(new)
    time.sleep(20)
    is_obeyed = rig.run("off", "rule", "paid").returncode == 0
    say([line for line in rig.log_of(0).splitlines() if "earlier credentials" in line])
print("The old authority's administrator", "is still obeyed" if is_obeyed else "is shut out")
sys.exit(1 if is_obeyed else 0)
