#!/usr/bin/env python3
"""What a consumer sends for a record that it cannot deserialize does not follow that record's write.

Promise: each read receives its write, or is an entrance (docs/semantics.md, Crossing).
Situation: the loop catches RecordDeserializationException, and tells an actor of its key. In a
second flow, the deserializer itself tells the actor, and returns null.
Control: the deserializer succeeds, and the loop tells the actor.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("Topics.scala", "Malformed.scala")
    lab.start_kafka()
    lab.monitor("paid.rules")
    lab.service("payments", "payments").await_line("done")
    docks = lab.service("docks", "docks").await_line("done")
    conclude(lab.judge(docks, may_have_gaps=("caught", "inside")))
