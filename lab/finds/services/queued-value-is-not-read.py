#!/usr/bin/env python3
"""A Kafka value that passes a blocking queue by transfer, or by peek and remove, is not read.

Promise: "Code that gets its value by a blocking queue of the JDK, other than a SynchronousQueue" reads
the record (docs/services.md).
Situation: a poll loop queues each value, and a worker releases its key. One pair uses
LinkedTransferQueue.transfer. The other's worker peeks, releases, and then removes. A gap is a right
answer.
Control: put and take, on the same queues.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("Topics.scala", "Queueing.scala", "OtherQueueMethods.scala")
    lab.start_kafka()
    lab.monitor()
    lab.service("payments", "payments").await_line("done")
    docks = lab.service("docks", "docks").await_line("done")
    conclude(lab.judge(docks, may_have_gaps=["transfer", "peek"]))
