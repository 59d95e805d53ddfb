#!/usr/bin/env python3
"""After many edits, new clauses take the numbers of ended ones. None may get an old one's state.

Each edit gives a rule one of four shapes. Two orders follow, of which one is paid.
CONTROL=1 makes only four edits. The script needs root.
"""

import random
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.upkeep import PAID
from steps import StepsRig

ACK = "Payment sends Ack(id: s)"
# Each with whether the paid order breaks it, and whether the unpaid one does.
SHAPES = [
    (f"must be preceded by {ACK}", False, True),
    (f"must not be preceded by {ACK} unless Truck sends Ack(id: s) between", True, False),
    (f"must be followed by {ACK}", True, True),
    (f"must not cause {ACK}", False, False),
]

dice, broken = random.Random(1), set()
with StepsRig(1) as rig:
    rig.begin(PAID)
    app = rig.steps("shop")
    app.tell("pay 0")
    time.sleep(5)
    for edit in range(1, 5 if CONTROL else 41):
        clause, *breaks = dice.choice(SHAPES)
        rule = f"rule paid {{ when Dock sends Release(id: s) {clause} within {1500 + edit}ms }}"
        if rig.apply(rule).returncode:
            give_up("the rules were refused")
        time.sleep(3)
        app.tell(f"pay {2 * edit}")
        time.sleep(0.5)
        app.tell(f"release {2 * edit}\nrelease {2 * edit + 1}")
        broken |= {2 * edit + unpaid for unpaid in (0, 1) if breaks[unpaid]}
        rig.require_checked(time.time() + 2)
    wrong = broken ^ rig.reported()

print(f"{len(wrong)} orders have a wrong verdict or none, beside {len(broken)} violations")
sys.exit(1 if wrong else 0)
