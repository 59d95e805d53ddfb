#!/usr/bin/env python3
"""A test takes its case from the variable shop.order, which makes it break the rule. The gate should
fail. CONTROL=1 names the variable SHOP_ORDER. It shows only where /bin/sh is dash, as on Debian."""

import os
import shlex
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun
from harness.up import causeline

NAME = "SHOP_ORDER" if CONTROL else "shop.order"
with TillRun() as run:
    test = f'{shlex.join(run.java())} Shop "$(printenv {NAME} || echo good) 1"'
    gate = causeline(
        *["gate", "--rules", run.file("shop.rules", PAID)],
        *["--port", PORT, "--memory", "512m", "--", "bash", "-c", test],
        check=False,
        env={**os.environ, NAME: "bad"},
    )
print(f"gate exited {gate.returncode}: {gate.stdout.strip().splitlines()[-1]}")
sys.exit(1 if gate.returncode == 0 else 0 if "1 violation" in gate.stdout else 2)
