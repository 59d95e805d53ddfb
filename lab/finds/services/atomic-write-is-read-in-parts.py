#!/usr/bin/env python3
"""A query that reads the first event of an atomic write does not follow that write's other events.

Promise: every reported chain truly breaks its rule, and no violation is missed in silence.
Order passes through a journal's query.
Situation: an account does Effect.persist(Approved, Captured), which the journal stores in one
transaction. The docks begin their query seconds after all writes were confirmed, and release on
Approved. No run can have a Release before its Captured is stored. A gap is a right answer.
Control: the same write lists Captured first.
"""

import sys
import time

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("AtomicWrite.scala")
    lab.start_postgres()
    lab.monitor("journal.rules")
    lab.service("payments", "payments").await_line("done")
    time.sleep(5)
    conclude(lab.judge(lab.service("docks", "docks").await_line("done"), may_have_gaps=["atomic"]))
