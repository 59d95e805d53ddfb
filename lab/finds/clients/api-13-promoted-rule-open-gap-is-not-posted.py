#!/usr/bin/env python3
"""A gap that is still open when its shadow rule is promoted is never posted while it lasts.

Promise (docs/teams.md): "A set's webhook gets each gap that names one of its rules", but for one "that
names only shadow rules". Gaps "go by their own time", and this one's goes on after the promotion.

Situation: a set has a webhook and one shadow rule. A node freezes, and its gap opens. The rule is then
promoted, so a rule that alerts is now unchecked on that node. A second webhook is added for the same
set, to show what the cluster holds to be due. Both should get the open gap.

Control: the rule is promoted before the node freezes.
"""

import signal
import sys

from harbour import CONTROL, PORT, Receiver, Run, until, wait_for

RULE = """rule paid {
  when Yard sends Ship(order: o)
  must be preceded by Yard sends Pay(order: o) within 2s
}
"""


def open_gaps(hook):
    return len({gap["id"] for _, body in hook.calls for gap in body["gaps"] if gap["to"] is None})


with Run() as run:
    run.cluster(1)
    old, new = Receiver(PORT + 50), Receiver(PORT + 51)
    run.apply("payments", "shadow " + RULE)
    run.cli("webhooks", "add", old.url, "--set", "payments")
    app = run.harbour()
    if CONTROL:
        run.apply("payments", RULE)
    app.signal(signal.SIGSTOP)
    until("the node's gap", 40, lambda: run.get("status")["openGaps"])
    run.checked(4)
    run.apply("payments", RULE)
    run.cli("webhooks", "add", new.url, "--set", "payments")
    wait_for(lambda: open_gaps(old) and open_gaps(new), 40)
    stored, got = run.get("status")["openGaps"], (open_gaps(old), open_gaps(new))
print(
    f"{stored} gap is open after the promotion; in up to 40 s the set's webhook got {got[0]}, and one added afterwards {got[1]}"
)
sys.exit(0 if got[0] else 1)
