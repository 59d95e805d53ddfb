#!/usr/bin/env python3
"""connectors-17: `gate --strict` passes a broken rule whose declared kind names a misspelt class.

CONTROL=1 has the same misspelling in the pattern itself.
"""

import sys

from harness.script import CONTROL, PORT
from harness.setups.till import TillRun
from harness.up import causeline

DECLARED = "actor Cashier = class Tilll\nrule no-shipping { never Cashier sends Ship }\n"
DIRECT = "rule no-shipping { never Tilll sends Ship }\n"

with TillRun() as run:
    rules = run.file("shop.rules", DIRECT if CONTROL else DECLARED)
    done = causeline(
        *("gate", "--strict", "--port", PORT, "--memory", "512m", "--rules", rules),
        *("--", *run.java(), "Shop", "bad 1"),
        check=False,
    )
    said = done.stdout + done.stderr
    print("\n".join(it for it in said.splitlines() if it.startswith(("PASSED", "FAILED", "warn"))))
    print(f"gate --strict exited {done.returncode} with a class that no agent saw")
    if done.returncode and "no agent saw" not in said:
        sys.exit(2)
    sys.exit(0 if done.returncode else 1)
