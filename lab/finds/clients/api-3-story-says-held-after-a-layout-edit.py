#!/usr/bin/env python3
"""After an edit of only a rule's layout, `trace` says `held` of triggers that have a report.

Promise (docs/trace.md): `held` means that the trigger "has no report and no gap". Layout is no edit
of a clause (docs/language.md, Editing rules).

Situation: five orders ship unpaid, and are reported. The file is then applied again with one space
added, `order:o` to `order: o`. Each order's story is asked for.

Control: the file is applied again as it was.
"""

import collections
import sys

from harbour import CONTROL, Run, give_up

RULE = """rule paid {
  when Yard sends Ship(order: o)
  must be preceded by Yard sends Pay(order:o) within 2s
}
"""


def outcomes(run):
    stories = [run.story("--key", f"order-{order}") for order in range(5)]
    return collections.Counter(it["outcome"] for story in stories for it in story["verdicts"])


with Run() as run:
    run.cluster()
    run.apply("payments", RULE)
    app = run.harbour()
    for order in range(5):
        app.tell(f"job order-{order} ship")
    run.checked(2)
    if outcomes(run) != {"violated": 5}:
        give_up("the five orders were not all reported")
    print(run.apply("payments", RULE if CONTROL else RULE.replace("order:o", "order: o")).stdout)
    run.checked(1)
    after, reports = outcomes(run), len(run.reports())
    print(run.causeline("trace", "--key", "order-0"))
print(
    f"{reports} reports are stored; their 5 stories say violated {after['violated']} times, and held {after['held']} times"
)
sys.exit(0 if after == {"violated": 5} else 1)
