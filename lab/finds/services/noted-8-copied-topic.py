#!/usr/bin/env python3
"""Correct flows are reported if their order passes through a program that copies a topic.

Promise: every reported chain is real, and every violation has a report or a gap.
Situation: a program with no agent copies the keys that are paid to the topic that the docks read.
Control: the docks read the original topic.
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
    lab.service("copier", "copier", agent=False).await_line("done")
    docks = lab.service("docks", "docks", "paid" if CONTROL else "copied").await_line("done")
    conclude(lab.judge(docks, may_have_gaps=[] if CONTROL else ["paid"]))
