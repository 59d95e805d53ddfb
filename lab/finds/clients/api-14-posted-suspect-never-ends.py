#!/usr/bin/env python3
"""A webhook that was told of a suspect never hears that it proved a violation, if its rule is a shadow by then.

Promise (docs/teams.md): gaps and suspects "from before a rule became a shadow are still posted, with their
ends". docs/alerts.md: a suspect "that proves to be [a violation] comes again in `reports`".

Situation: a handler takes 30 s, so its violation is first a suspect, which the webhook gets. The rule is
made a shadow rule. The handler ends, and the suspect becomes a report.

Control: the rule stays as it is.
"""

import sys

from harbour import CONTROL, PORT, Receiver, Run, give_up, until, wait_for

RULE = """rule paid-before-lifted {
  when Crane receives Lift(order: o)
  must be preceded by Yard sends Pay(order: o) within 2s
}
"""

with Run() as run:
    run.cluster(1)
    hook = Receiver(PORT + 50)
    run.apply("docks", RULE)
    run.cli("webhooks", "add", hook.url, "--set", "docks")
    run.harbour().tell("lift 1 30000")
    (suspect,) = until("the suspect's call", 20, lambda: hook.ids("suspects"))
    run.apply("docks", RULE if CONTROL else "shadow " + RULE)
    if run.reports():
        give_up("the handler ended before the edit")
    (report,) = until("the report", 60, run.reports)
    ends = wait_for(lambda: len(hook.ids() & {suspect}), 25) or 0
print(
    f"The webhook got 1 suspect and {ends} ends; its report is stored with the triage {report.get('triage')}"
)
sys.exit(0 if ends else 1)
