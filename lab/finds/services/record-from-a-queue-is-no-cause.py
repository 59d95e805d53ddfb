#!/usr/bin/env python3
"""What an actor does for a Kafka record that it takes from a queue counts as not caused by that record.

Promise: code that gets a record by your own queue reads it when it calls `value` (docs/services.md).
What a reader "does for that element is caused by it. Where that cannot be told, the causes are unknown"
(docs/semantics.md). So `caused by` is held or unchecked, and never violated.
Situation: a poll loop puts each record in a queue. At each tick an actor takes one, and releases its
key. A gap is a right answer.
Control: the loop sends each record to that actor.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("Topics.scala", "DrainedRecords.scala")
    lab.start_kafka()
    lab.monitor("any.rules")
    lab.service("payments", "payments").await_line("done")
    docks = lab.service("docks", "docks").await_line("done")
    total = lab.judge(docks, may_have_gaps=["drained"])
    conclude(total)
