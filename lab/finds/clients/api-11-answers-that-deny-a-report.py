#!/usr/bin/env python3
"""Two commands deny a stored report, and exit 0.

Promises: "An id may be cut to its first 6 digits or more" (docs/teams.md, Known bugs). "Each clause
that one of the story's own events triggers has a line" (docs/trace.md); only one "that was edited or
switched on since" has none.

Situation: an order ships unpaid, and is reported. (a) `reports --group` is given the first 8 digits of its
group. It may find the report or refuse the id. (b) The rule is switched off, as docs/paged.md
suggests, and the order's story is asked for. It must not say that none of its events is a trigger.

Control: the whole id is given, and the rule stays on.
"""

import sys

from harbour import CONTROL, Run, until

RULE = """rule paid {
  when Yard sends Ship(order: o)
  must be preceded by Yard sends Pay(order: o) within 2s
}
"""

with Run() as run:
    run.cluster(1, "--rules", run.file("payments.rules", RULE))
    run.harbour().tell("job 7 ship")
    (report,) = until("the report", 30, run.reports)
    (group,) = run.get("groups")
    listed = run.cli("reports", "--group", group["id"][: 32 if CONTROL else 8], check=False)
    if not CONTROL:
        run.cli("off", "rule", "paid")
    run.checked(1)
    story = run.causeline("trace", "--key", "7")
    print(listed.text, story, sep="\n")
by_group = listed.returncode == 0 and report["id"] not in listed.stdout
by_story = (
    report["id"] not in story
    and "paid" not in story
    and "None of its events is a rule's trigger." in story
)
print(
    f"{by_group + by_story} of 2 answers deny the report (by a cut group id: {by_group}; in its story: {by_story})"
)
sys.exit(1 if by_group or by_story else 0)
