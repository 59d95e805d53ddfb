#!/usr/bin/env python3
"""An event whose write timed out, but was stored and read, counts as never persisted.

Promise: every reported chain truly breaks its rule, and no violation is missed in silence. If "the
writer stops or restarts before the journal answers, it is unknown whether its persists comes before
the read" (docs/services.md).
Situation: accounts persist Captured in PostgreSQL. The docks read those events by their tag, and
release each. The database holds all writes up for 14 s, by a lock. After the default 10 s, Pekko
stops the accounts. The database then stores their events, and the docks read them. A gap is a right
answer.
Control: the database holds the writes up for 2 s.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude
from harness.script import CONTROL

with Crossings() as lab:
    lab.build("SlowJournal.scala")
    lab.start_postgres()
    lab.monitor("journal.rules")
    docks = lab.service("docks", "docks").await_line("ready")
    lab.service("payments", "payments").await_line("ready")
    lab.sql(
        f"begin; lock table event_journal in share mode; select pg_sleep({4 if CONTROL else 16}); commit;"
    )
    conclude(lab.judge(docks.await_line("done"), may_have_gaps=["stalled"]))
