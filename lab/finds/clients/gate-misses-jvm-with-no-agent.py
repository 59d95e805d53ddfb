#!/usr/bin/env python3
"""A test script runs two JVMs. The second is started without JAVA_TOOL_OPTIONS, so it has no agent, and it
breaks the rule. The gate should fail. CONTROL=1 leaves the variable."""

import shlex
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun
from harness.up import causeline

with TillRun() as run:
    java, bare = shlex.join(run.java()), "" if CONTROL else "env -u JAVA_TOOL_OPTIONS"
    script = f"{java} Shop 'good first' && {bare} {java} Shop 'bad second' 'say shipped'"
    gate = causeline(
        *["gate", "--rules", run.file("shop.rules", PAID)],
        *["--port", PORT, "--memory", "512m", "--", "sh", "-c", script],
        check=False,
    )
print(f"gate exited {gate.returncode}: {gate.stdout.strip().splitlines()[-1]}")
sys.exit(2 if "shipped" not in gate.stdout else 1 if gate.returncode == 0 else 0)
