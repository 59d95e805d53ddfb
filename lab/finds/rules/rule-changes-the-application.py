#!/usr/bin/env python3
"""A rule that writes `todo.poll()` takes an item from the application's queue (docs/promises.md, 4).

The item must stay, the rule must have a gap, and `status` and `rules check --classpath` must say what would let the
method run. A getter in another rule must be read. With CONTROL=1 the agent allows the method, so it runs, with no gap.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, wait_for
from harness.setups.programs import ProgramRun
from harness.up import causeline

RULES = """rule takes { never any sends Job(todo.poll(): "x") }
rule reads { never any sends Job(k(): "bad") }
"""
OPTION = "methods=java.util.ArrayDeque.poll"

with ProgramRun(RULES, "Jobs.java") as run:
    check = causeline("rules", "check", run.work / "case.rules", "--classpath", run.class_path)
    jobs = run.start("jobs", "Jobs", agent_options=f",{OPTION}" if CONTROL else "")
    jobs.wait_for("READY")
    wait_for(lambda: "jobs" in run.causeline("status"), 30)
    time.sleep(2)
    jobs.tell("good\nbad")
    jobs.wait_for("ITEMS", 2)
    time.sleep(8)
    status = run.causeline("status")
    reported = sorted(it["rule"] for it in run.read("reports"))
    unchecked = {
        rule for gap in run.read("gaps") if gap["cause"] == "unreadable" for rule in gap["rules"]
    }
    kept = len(jobs.lines("ITEMS 1"))
    print(check.text, status, *jobs.lines("causeline"), sep="\n")

demands = {
    "the application was changed": CONTROL or kept == 2,
    "the reports are wrong": reported == (["reads", "takes", "takes"] if CONTROL else ["reads"]),
    "the gaps are wrong": unchecked == (set() if CONTROL else {"takes"}),
    "status is wrong about the option": (OPTION in status) != bool(CONTROL),
    "the check does not name the option": "methods=java.util.Queue.poll" in check.text,
}
print("; ".join(fault for fault, met in demands.items() if not met) or "all is right")
sys.exit(0 if all(demands.values()) else 1)
