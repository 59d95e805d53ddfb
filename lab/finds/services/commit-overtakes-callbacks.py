#!/usr/bin/env python3
"""A read_committed reader does not follow the callbacks of the transaction's sends.

Promise: "A read_committed reader also follows the commit. flush, close and a transaction's end follow
all earlier sends' callbacks" (docs/services.md). Kafka's client sends the commit only after it has
run those callbacks, on the same thread.
Situation: an actor begins a transaction, sends one record whose callback sends Ack, and commits. The
docks read only what is committed, and release each key. A gap is a right answer.
Control: the actor calls flush before it commits, which the commit does anyway.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("Topics.scala", "CommitAfterCallback.scala")
    lab.start_kafka()
    lab.monitor("any.rules")
    lab.service("payments", "payments").await_line("done")
    conclude(
        lab.judge(lab.service("docks", "docks").await_line("done"), may_have_gaps=["committed"])
    )
