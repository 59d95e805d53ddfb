#!/usr/bin/env python3
"""A message is received twice if its handler looks into a Kafka record and then stashes it.

Promise: "A stashed message is received, counted and ordered once, when it is finally handled"
(docs/semantics.md).
Situation: a polling loop tells an actor each record. The actor calls `key`, and stashes the message.
Control: it takes the key from a field of the message.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("Topics.scala", "StashedRecord.scala")
    lab.start_kafka()
    lab.monitor("opened.rules")
    lab.service("payments", "payments").await_line("done")
    conclude(lab.judge(lab.service("docks", "docks").await_line("done")))
