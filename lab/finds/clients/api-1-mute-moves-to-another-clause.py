#!/usr/bin/env python3
"""A mute passes to another clause when the rule's clauses are numbered anew.

Promise (docs/paged.md, docs/teams.md): `groups mute` "silences only that one" bug, and "a
refactoring ends a mute". Every other report goes to the webhooks and counts in reported_total.

Situation: a rule wants a Weigh (clause 1) and a Pay (clause 2) before each Ship. The missing Weigh is a
known bug, and is muted. Later the team deletes the Weigh clause, so the Pay clause, which keeps its
text and its state, becomes clause 1. Five orders then ship unpaid. Nobody ever muted that bug.

Control: the rule is not edited.
"""

import re
import sys

from harbour import CONTROL, PORT, Receiver, Run, give_up, until, wait_for
from harness.api import http

WEIGHED = "  must be preceded by Yard sends Weigh(order: o) within 2s\n"
PAID = "  must be preceded by Yard sends Pay(order: o) within 2s\n"
RULE = "rule ready {\n  when Yard sends Ship(order: o)\n%s}\n"


def alerted(run):
    lines = re.findall(
        r"^causeline_reported_total\S* (\S+)", http(run.url(0) + "/metrics")[1], re.M
    )
    return int(sum(map(float, lines)))


with Run() as run:
    run.cluster()
    hook = Receiver(PORT + 50)
    run.apply("docks", RULE % (WEIGHED + PAID))
    run.cli("webhooks", "add", hook.url, "--set", "docks")
    app = run.harbour()
    app.tell("job unweighed pay ship")
    until("the known bug's call", 30, hook.ids)
    (group,) = run.get("groups")
    run.cli("groups", "mute", group["id"], "--note", "the scale is broken")
    if not CONTROL:
        edit = run.apply("docks", RULE % PAID, check=False)
        print(edit.text)
    run.checked(3)
    before = alerted(run)
    for order in range(5):
        app.tell(f"job unpaid-{order} weigh ship")
    run.checked(2)
    unpaid = [it for it in run.reports() if "Pay" in it["clauseText"]]
    if len(unpaid) != 5:
        give_up(f"{len(unpaid)} of 5 unpaid orders were reported")
    ids = {it["id"] for it in unpaid}
    wait_for(lambda: ids <= hook.ids(), 25)
    posted, counted = len(ids & hook.ids()), alerted(run) - before
    print(run.causeline("reports", "--groups"))
    muted = sum(it.get("triage") == "muted" for it in unpaid)
print(
    f"Of 5 unpaid orders' reports, {muted} are muted, {posted} were posted and {counted} count in reported_total"
)
sys.exit(0 if posted == counted == 5 else 1)
