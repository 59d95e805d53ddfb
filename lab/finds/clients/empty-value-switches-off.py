#!/usr/bin/env python3
"""connectors-13: a malformed change gets 200, and switches checking off.

CONTROL=1 sends other malformed changes, which get 400.
"""

import sys

from harness.api import http
from harness.script import CONTROL
from harness.setups.till import PAID, TillRun

BODIES = [
    {"scope": "rule", "name": "paid", "on": None if CONTROL else ""},
    {"scope": "fleets" if CONTROL else "fleet", "name": "shop", "on": False},
]

with TillRun() as run:
    run.up(PAID, 1)
    taken = 0
    for body in BODIES:
        status, _ = http(f"{run.url(0)}/api/v1/switches", body)
        print(f"{body}: {status}, and off is {run.get('status')['off']}")
        if status not in (200, 400):
            sys.exit(2)
        taken += status == 200
    print(f"{taken} of {len(BODIES)} malformed changes were applied")
    sys.exit(1 if taken else 0)
