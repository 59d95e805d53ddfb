#!/usr/bin/env python3
"""A test script passes, and leaves a job that waits for its turn by starting itself again in the
background. At last it breaks the rule. CONTROL=1 makes the job wait in one process."""

import shlex
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun, until
from harness.up import causeline

JOB = """
sleep "$2"
if [ "$1" -gt 1 ]; then sh "$0" $(($1 - 1)) "$2" & exit; fi
{java} Shop 'bad late'
echo job-is-over
"""
with TillRun() as run:
    java, log = shlex.join(run.java()), run.file("job.log", "")
    job = run.file("job.sh", JOB.format(java=java))
    turns = "1 20" if CONTROL else "40 0.5"
    script = f"{java} Shop 'good first'; sh {job} {turns} >{log} 2>&1 &"
    gate = causeline(
        *["gate", "--rules", run.file("shop.rules", PAID)],
        *["--port", PORT, "--memory", "512m", "--", "sh", "-c", script],
        check=False,
    )
    until("the job's end", 90, lambda: "job-is-over" in log.read_text())
print(f"gate exited {gate.returncode}: {gate.stdout.strip().splitlines()[-1]}")
print(gate.stderr.strip().splitlines()[-1:])
sys.exit(1 if gate.returncode == 0 else 0)
