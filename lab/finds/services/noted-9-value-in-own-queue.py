#!/usr/bin/env python3
"""Correct flows are reported if only the value of a Kafka record passes through a queue of your own.

Promise: every reported chain is real, and every violation has a report or a gap.
Situation: the polling thread of the docks queues each value for a worker, which releases it.
Control: the polling thread releases it.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude
from harness.script import CONTROL

with Crossings() as lab:
    lab.build("Topics.scala", "Unseen.scala")
    lab.start_kafka()
    lab.monitor()
    lab.service("payments", "payments").await_line("done")
    role = ["docks", "paid"] if CONTROL else ["queueing-docks"]
    docks = lab.service("docks", *role).await_line("done")
    conclude(lab.judge(docks, may_have_gaps=[] if CONTROL else ["paid"]))
