#!/usr/bin/env python3
"""One set's rule changes what another set's rule means.

An edit of one set must leave the others as they are, or be refused (teams.md, Sets).

The default set wants each Go followed by a `Done`, and the shipments send Pekko's. The class path also has an
application's Done(k), which this JVM never sends. Another team then installs `never Billing sends Done(k: k)`.
The default set's verdicts may be right or under a gap, as they are without that set, and the new set may be
refused. They must not turn false. CONTROL=1 installs no second set.
"""

import sys

sys.dont_write_bytecode = True
sys.path += ["lab/finds/actors"]
from runner import CONTROL, GAP, CaseRun

with CaseRun() as run:
    program = run.build("other-set")
    run.start("other-set")
    if not CONTROL:
        other = run.file(
            "billing.rules", "rule not-by-billing { never Billing sends Done(k: k) }\n"
        )
        print(run.cli("rules", "apply", other, "--set", "billing", check=False).text)
    code = run.judge(run.play(program)[0], [GAP])
sys.exit(code)
