#!/usr/bin/env python3
"""One team's new rule puts another team's rule under a gap, by using up a message's 64 KB.

Promise (docs/teams.md): "An edit of one set leaves the other sets' open matches, earlier events and
counts as they are, and opens no gap for them. A file that would do otherwise is refused".

Situation: the set `docks` reads `lines[].sku` of manifests with 800 lines, and all its triggers hold. The set
`audit` is then applied, with a shadow rule that reads `lines[].id`. Both fields are UUIDs as text, and
each fits the limits alone. `rules apply` says "Untouched: docks". Five more manifests are sent.

Control: the rule of `audit` reads no collection.
"""

import sys

from harbour import CONTROL, Run, give_up

DOCKS = """rule manifest-paid {
  when Yard sends Manifest(order: o, lines[].sku: s)
  must be preceded by Yard sends Pay(order: o) within 2s
}
"""
AUDIT = 'shadow rule no-blank {\n  never Yard sends Manifest(%s: "")\n}\n' % (
    "order" if CONTROL else "lines[].id"
)


def manifests(run, app, prefix):
    for order in range(5):
        app.tell(f"job {prefix}-{order} pay")
        app.tell(f"manifest {prefix}-{order} 800")
    run.checked(8)
    return run.counts("manifest-paid")


with Run() as run:
    run.cluster(1)
    run.apply("docks", DOCKS)
    app = run.harbour()
    before = manifests(run, app, "before")
    if before["unchecked"] or not before["held"]:
        give_up(f"the rule does not hold even alone: {before}")
    print(run.apply("audit", AUDIT, check=False).text)
    run.checked(3)
    after = manifests(run, app, "after")
    print(*after["errors"], sep="\n")
print(
    f"Before the other set's edit {before['held']} of 5 manifests held; after it {after['held'] - before['held']} held"
    f" and {after['unchecked']} are unchecked"
)
sys.exit(1 if after["unchecked"] else 0)
