#!/usr/bin/env python3
"""The gate takes a JVM to have the agent if its options stand anywhere in its environment or words.

With the argument `saved`, a script moves JAVA_TOOL_OPTIONS to JAVA_OPTS, which `java` ignores. That
JVM breaks the rule, so the gate must fail. With `file`, a script hands the options over in an
@argument file. That JVM has the agent and keeps the rule, so the gate must pass.
CONTROL=1 leaves the options where they are.
"""

import shlex
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun
from harness.up import causeline

is_saved = sys.argv[1] == "saved"

with TillRun() as run:
    words, file = shlex.join(run.java()[1:]), run.file("options", "")
    if is_saved:
        move, second = 'export JAVA_OPTS="$JAVA_TOOL_OPTIONS"', "bad"
    else:
        move, second = f'echo "$JAVA_TOOL_OPTIONS" >{file}', "good"
    script = [
        f"java {words} Shop 'good first'",
        *([] if CONTROL else [move, "unset JAVA_TOOL_OPTIONS"]),
        f"java @{file} {words} Shop '{second} second' 'say shipped'",
    ]
    gate = causeline(
        *["gate", "--rules", run.file("shop.rules", PAID)],
        *["--port", PORT, "--memory", "512m", "--", "sh", "-c", " && ".join(script)],
        check=False,
    )
print(f"gate exited {gate.returncode}: {gate.stdout.strip().splitlines()[-1]}")
sys.exit(2 if "shipped" not in gate.stdout else 0 if gate.returncode == int(is_saved) else 1)
