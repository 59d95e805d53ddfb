#!/usr/bin/env python3
"""The events of a JVM with no agent count as not having happened, if only Kafka reaches it.

Promise: a peer with no agent is a gap (docs/promises.md).
Situation: the payments have no agent, and publish each key once it is paid. The docks release it.
The rules declare that topic unmonitored, unless the argument is `undeclared`.
Control: the payments have the agent.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude
from harness.script import CONTROL

with Crossings() as lab:
    lab.build("Topics.scala", "Unseen.scala")
    lab.start_kafka()
    lab.monitor(declarations="" if sys.argv[1:] == ["undeclared"] else 'unmonitored topic "paid"\n')
    lab.service("payments", "payments", agent=CONTROL).await_line("done")
    docks = lab.service("docks", "docks", "paid").await_line("done")
    conclude(lab.judge(docks, may_have_gaps=[] if CONTROL else ["paid"]))
