#!/usr/bin/env python3
"""An event whose write timed out, but was stored and recovered, counts as never persisted.

Promise: every reported chain truly breaks its rule, and no violation is missed in silence.
"What an actor recovers is in its past" (docs/semantics.md). bridge-13 mended this for queries.
Situation: accounts persist Captured in PostgreSQL, which holds all writes up for 14 s, by a lock. After
the default 10 s the writes fail, and onPersistFailure restarts the accounts. The database then stores
the events. Each account recovers its own, and releases. A gap is a right answer.
Control: the database holds the writes up for 2 s.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude
from harness.script import CONTROL

with Crossings() as lab:
    lab.build("RecoveredAfterTimeOut.scala")
    lab.start_postgres()
    lab.monitor("journal.rules")
    payments = lab.service("payments", "payments").await_line("ready")
    lab.sql(
        f"begin; lock table event_journal in share mode; select pg_sleep({4 if CONTROL else 16}); commit;"
    )
    total = lab.judge(payments.await_line("done"), may_have_gaps=["stalled"])
    conclude(total)
