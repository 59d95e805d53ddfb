#!/usr/bin/env python3
"""Under load a report has no line for its fork, and only the usual ones for its trigger and match.

Each report must have its trigger's and its match's own lines. Its fork is a busy send that no rule
names. That may lack a line until the agent has heard of the first report, and is never wrong."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness.builds import build
from harness.java import demo_libraries, javac
from harness.processes import execute
from harness.script import give_up
from harness.up import UpCluster

SOURCE = Path(__file__).resolve().parent / "lines/Pay.java"
RULES = "rule paid { when Till sends Receipt(id: o) must be preceded by Bank sends Paid(id: o) within 10s }"
LINES = {
    text.rpartition("// ")[2]: f"Pay.java:{number}"
    for number, text in enumerate(SOURCE.read_text().splitlines(), 1)
}

with UpCluster() as run:
    class_path = javac(demo_libraries(build()), run.work, SOURCE)
    run.start_monitors("512m", "--monitors", 1, "--rules", run.file("pay.rules", RULES))
    execute("java", run.agent_flag("pay"), "-cp", class_path, "Pay")
    reports = sorted(run.settle(3)[0], key=lambda report: report["bindings"]["o"])
if len(reports) != 30:
    give_up(f"{len(reports)} reports of 30")
wrong = 0
for number, report in enumerate(reports):
    events = {event["id"]: event for event in report["events"]}
    match = events[report["matches"][0]]
    parts = {"trigger": events[report["trigger"]], "match": match}
    parts["fork"] = events[match["standing"]["fork"]]
    found = {part: event.get("source") for part, event in parts.items()}
    print(report["bindings"], found)
    wanted = {part: LINES[part] for part in parts}
    wrong += found != wanted and (number >= 20 or found != wanted | {"fork": None})
print(f"{wrong} of {len(reports)} reports lack a line, or have a wrong one")
sys.exit(1 if wrong else 0)
