#!/usr/bin/env python3
"""A test script starts a server, tests it, and ends it with `kill`. The server breaks the rule as it
shuts down. CONTROL=1 makes the script wait for the server. RUNS sets the number of runs."""

import os
import shlex
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun
from harness.up import causeline

RUNS = int(os.environ.get("RUNS", 3))
with TillRun() as run:
    log = run.work / "server.log"
    server = shlex.join(
        [
            *run.java(),
            "Shop",
            "at-exit last 3000",
            "good first",
            "sleep 500",
            "say tested",
            "sleep 600000",
        ]
    )
    script = run.file(
        "test.sh",
        f"""
{server} >{log} 2>&1 &
until grep -qs tested {log}; do sleep 0.1; done
kill $!
{'wait $!' if CONTROL else ''}
exit 0
""",
    )
    passed = 0
    for _ in range(RUNS):
        log.unlink(missing_ok=True)
        gate = causeline(
            "gate",
            "--rules",
            run.file("shop.rules", PAID),
            "--port",
            PORT,
            "--memory",
            "512m",
            "--",
            "sh",
            script,
            check=False,
        )
        broken = "shipped last unpaid" in log.read_text()
        print(
            f"the rule was broken: {broken}; gate exited {gate.returncode}: {gate.stdout.strip().splitlines()[-1]}"
        )
        passed += broken and gate.returncode == 0
print(f"{passed} of {RUNS} gates passed a run that broke the rule")
sys.exit(1 if passed else 0)
