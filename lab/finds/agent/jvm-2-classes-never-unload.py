#!/usr/bin/env python3
"""The agent keeps every class that was ever a task, until the JVM runs out of metaspace.

Promise: the agent does not change how the application behaves. Earlier classes "can stay loaded until the rules
next change" (agent.md, Effect on the application).
Situation: one actor system runs for the JVM's whole life. Each job is loaded by a class loader of its own, as a
script's is, runs once on the dispatcher, and is dropped. First 500 jobs run, the rules change, and the loaders
that are still alive are counted. Then 30,000 jobs run with -XX:MaxMetaspaceSize=64m.
Control: CONTROL=1 gives the dispatcher one lambda of the application's own, which calls the job.
"""

import subprocess
import sys
import time

sys.dont_write_bytecode = True
from jvm_programs import PAID, Run, facts, give_up

JOBS = 30000
TIGHT = ["-XX:MaxMetaspaceSize=64m", "-XX:+ExitOnOutOfMemoryError"]

with Run("Scripts") as run:
    go = run.work / "go"
    program = subprocess.Popen(
        run.command(True, 500, go), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    run.processes.append(program)
    if not any(line.startswith("jobs\t500") for line in program.stdout):
        give_up("the program ended early")
    run.causeline("rules", "apply", run.file("b.rules", PAID + "rule quiet { never Dock fails }"))
    time.sleep(5)
    go.touch()
    kept = int((facts(program.stdout.read(), "kept") or give_up("the program ended early"))[0][0])
    if run.play(False, JOBS, options=TIGHT)[0] != 0:
        give_up("the program fails with no agent")
    code, output = run.play(True, JOBS, options=TIGHT)
    died = "OutOfMemoryError" in output
    if code != 0 and not died and kept <= 50:
        give_up(f"the program ended with {code}")
    ran = (facts(output, "jobs") or [["0"]])[-1][0]
print(
    f"{kept} of 500 dropped loaders are alive after a change of the rules; with no agent {JOBS} jobs ran, "
    f"and with it {ran}" + (", then OutOfMemoryError: Metaspace" if died else "")
)
sys.exit(int(died or kept > 50))
