#!/usr/bin/env python3
"""A repeat by AtLeastOnceDelivery is not caused by the first send once its actor has recovered.

Promise: "A repeat by AtLeastOnceDelivery or reliable delivery" is "caused by the first send"
(docs/recording.md). Every reported chain truly breaks its rule, and no violation is missed in
silence.
Situation: an outbox persists a paid job and delivers it. The crane drops the first tries. The outbox
fails once, restarts, recovers the delivery and repeats it, and the crane releases. A gap is a right
answer, as it is for reliable delivery's durable queue.
Control: the outbox does not fail.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("Delivering.scala", "RecoveredDelivery.scala")
    lab.monitor("any.rules")
    conclude(
        lab.judge(lab.service("cranes", "cranes").await_line("done"), may_have_gaps=["repeated"])
    )
