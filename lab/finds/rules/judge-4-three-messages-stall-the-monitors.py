#!/usr/bin/env python3
"""judge-4: three messages with large collections stall one monitor after another, for all rules.

Promises (docs/monitors.md, docs/language.md): a costly clause gives way under a gap of its own
rule, and a trigger that is over its budget is unchecked. A collection may have 1,000 elements.

The situation: a sequence compares the elements of two collections by a condition. Three messages
have 1,000 seats each. A second, trivial rule is broken ten times a second. A gap for the first
rule is right. The second must get its reports in time.

CONTROL=1 joins the elements by one variable, which means the same. The messages are the same.
"""

import sys
import time

from judged import CONTROL, instant, of_rule, run_of

SECONDS = 50
SECOND_BLOCK = "seats[]: a)" if CONTROL else "seats[]: b) where a == b"
RULES = f"""
rule seat-once {{
  never Desk receives Reserve(show: s, seats[]: a)
  then Desk receives Reserve(show: s, {SECOND_BLOCK}
}}

rule no-overdraft {{
  never Desk receives Overdraft(k: k)
}}
"""

with run_of(RULES, "Blocks.java") as run:
    app = run.start("hall", "Blocks", 1000, SECONDS)
    app.wait_for("done", seconds=SECONDS + 60)
    time.sleep(12)
    sent = {key: int(millis) / 1000 for key, millis in map(str.split, app.lines("overdraft"))}
    reports = of_rule(run.read("reports"), "no-overdraft")
    (status,) = run.read("status")

took = {
    it["bindings"]["k"]: instant(it["acknowledgedAt"]) - sent[it["bindings"]["k"]] for it in reports
}
lacking, late = len(sent) - len(took), sum(seconds > 10 for seconds in took.values())
print("The monitors:", ", ".join(monitor["state"] for monitor in status["monitors"]))
print(
    f"Of the trivial rule's {len(sent)} violations, {lacking} have no report, and {late} got it after 10 s"
)
sys.exit(1 if lacking or late else 0)
