#!/usr/bin/env python3
"""connectors-14: `gate` cannot start if the tests' JAVA_TOOL_OPTIONS choose a collector.

CONTROL=1 sets another option there.
"""

import os
import sys

from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun
from harness.up import causeline

with TillRun() as run:
    options = "-Duser.timezone=UTC" if CONTROL else "-XX:+UseSerialGC"
    done = causeline(
        *("gate", "--port", PORT, "--memory", "512m", "--rules", run.file("shop.rules", PAID)),
        *("--", *run.java(), "Shop", "sleep 3000", "good 1"),
        check=False,
        env={**os.environ, "JAVA_TOOL_OPTIONS": options},
    )
    print((done.stdout + done.stderr)[-400:])
    print(f"gate exited {done.returncode} for a run that holds")
    if done.returncode and "garbage collectors" not in done.stdout + done.stderr:
        sys.exit(2)
    sys.exit(1 if done.returncode else 0)
