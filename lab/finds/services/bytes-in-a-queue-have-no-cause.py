#!/usr/bin/env python3
"""A Kafka value that is a byte array counts as a shared constant in a blocking queue.

Promise: code that gets a record's value by a blocking queue of the JDK reads it "when it takes it"
(docs/services.md). Where a read's effects cannot be told, "the causes are unknown"
(docs/semantics.md), so `caused by` is held or unchecked, and never violated.
Situation: a poll loop with ByteArrayDeserializer puts each value in a LinkedBlockingQueue. A worker
takes it and releases. A gap is a right answer, so that only wrong verdicts fail this script.
Control: StringDeserializer.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("Topics.scala", "Queueing.scala", "BytesInQueue.scala")
    lab.start_kafka()
    lab.monitor("any.rules")
    lab.service("payments", "payments").await_line("done")
    conclude(lab.judge(lab.service("docks", "docks").await_line("done"), may_have_gaps=["bytes"]))
