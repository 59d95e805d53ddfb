#!/usr/bin/env python3
"""A release that follows a payment at once counts as outside `within 2s`, if the payment's writer
hears of its write 4 s later.

Situation: the account is busy when its journal answers. A query has read the event by then.
Control: the account is not busy.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("BusyWriter.scala")
    lab.start_postgres()
    lab.monitor("prompt-journal.rules")
    conclude(lab.judge(lab.service("payments").await_line("done")))
