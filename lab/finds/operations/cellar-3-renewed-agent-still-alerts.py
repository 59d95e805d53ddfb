#!/usr/bin/env python3
"""
Renews the certificate of a running agent. The metric behind CauselineAgentCertificateExpiring must
follow within two minutes. CONTROL=1 restarts the application.
"""

import sys

sys.dont_write_bytecode = True

from authority import OwnAuthority
from harness.script import CONTROL, give_up, wait_for

with OwnAuthority() as rig:
    rig.members = [0]
    rig.begin()
    app = rig.app("shop", 1000)
    if not wait_for(lambda: rig.days_left("agent_certificate") == [10], 30):
        give_up("the agent did not connect")
    rig.renew("agent")
    rig.hand_out("agent")
    if CONTROL:
        app.exit()
        rig.app("shop", 2000)
    renewed = rig.shows_renewal("agent_certificate", 120)
print("the alert", "has ended" if renewed else "goes on after the renewal")
sys.exit(0 if renewed else 1)
