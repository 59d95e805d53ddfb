#!/usr/bin/env python3
"""A Kafka read is linked to another record that had its offset, its timestamp and its sizes.

Promise: every reported chain is real, and every violation has a report or a gap.
Situation: the payments capture one key, and then publish another with a timestamp of their own.
A program with no agent makes the topic anew, and publishes the first key with the same timestamp.
The docks release it, though nothing has told them of its payment.
Control: the second record has another timestamp.
With an argument, neither producer is idempotent. CLIENT may name a release of kafka-clients.
"""

import sys
import time

sys.dont_write_bytecode = True
from crossings import Crossings, conclude
from harness.script import CONTROL

DATE = int(time.time()) * 1000

with Crossings() as lab:
    lab.build("Topics.scala", "Unseen.scala")
    lab.start_kafka()
    lab.monitor()
    lab.service("payments", "dated", "dated/0", DATE, *sys.argv[1:]).await_line("done")
    lab.service("tool", "remake", "dated/1", DATE + CONTROL, *sys.argv[1:], agent=False).await_line(
        "done"
    )
    docks = lab.service("docks", "dated-docks").await_line("done")
    conclude(lab.judge(docks, may_have_gaps=["dated"]))
