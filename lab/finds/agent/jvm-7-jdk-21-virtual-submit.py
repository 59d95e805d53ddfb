#!/usr/bin/env python3
"""On JDK 21, one submit to a virtual-thread executor makes the node a gap for the rest of its run.

Promise: the application's JDK may be "17 or later" (README.md), a task of a thread-per-task executor is recorded
(recording.md, Threads and waits), and a run with no fault has no gap (semantics.md §3).
For the same cause, `agent-check` calls every node on JDK 21 a gap, even the control's, which is none.
Situation: the program submits one empty task to Executors.newVirtualThreadPerTaskExecutor(). Later, ten flows break a rule.
Control: CONTROL=1 submits to a cached thread pool.
It needs JDK_21, the home of a JDK 21.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import Run, give_up, use_jdk
from harness.up import causeline

java = use_jdk("JDK_21", "JDK 21")
with Run("VirtualSubmit") as run:
    check = causeline("agent-check", "--classpath", run.class_path, "--java", java, check=False)
    print("agent-check:", check.text.splitlines()[-1])
    code, output = run.play(True)
    if code != 0 or "no monitor has answered" in output:
        give_up(output[-2000:])
    print(*(line for line in output.splitlines() if line.startswith("causeline:")), sep="\n")
    reports, _ = run.settle(3)
print(f"{len(reports)} of 10 violations were reported; agent-check exited with {check.returncode}")
sys.exit(int(len(reports) != 10))
