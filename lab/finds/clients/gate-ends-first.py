#!/usr/bin/env python3
"""A test script passes, and leaves a job in the background that has no actor system yet and will
break the rule. CONTROL=1 makes the script wait for the job."""

import shlex
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun, until
from harness.up import causeline

SLOW = """
public class Slow {
  public static void main(String[] arguments) throws Exception {
    Thread.sleep(Long.parseLong(arguments[0]));
    Shop.main(new String[] {"bad late"});
  }
}
"""
with TillRun() as run:
    java, slow = shlex.join(run.java()), run.file("Slow.java", SLOW)
    jobs = {
        "a JVM that starts slowly": (60, f"{java} {slow} 15000"),
        "a shell that starts one later": (60, f"sleep 15; {java} Shop 'bad late'"),
        "a JVM that starts after the wait": (8, f"{java} {slow} 25000"),
    }
    passed = 0
    for name, (wait, job) in jobs.items():
        log = run.file("job.log", "")
        script = f"({job}; echo job-is-over) >{log} 2>&1 &\n{java} Shop 'good first'\n{'wait' if CONTROL else ''}"
        gate = causeline(
            *["gate", "--rules", run.file("shop.rules", PAID), "--wait", wait],
            *["--port", PORT, "--memory", "512m", "--", "sh", "-c", script],
            check=False,
        )
        until("the job's end", 90, lambda: "job-is-over" in log.read_text())
        print(f"{name}: gate exited {gate.returncode}: {gate.stdout.strip().splitlines()[-1]}")
        passed += gate.returncode == 0
print(f"{passed} of {len(jobs)} gates passed a run whose job was to break the rule")
sys.exit(1 if passed else 0)
