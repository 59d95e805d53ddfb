#!/usr/bin/env python3
"""A controller of reliable delivery that the application's own set-up returns is an ordinary actor.

Promise: reliable delivery's controllers are transport, and a Delivery "is caused by the message's
first send" (docs/semantics.md). Every reported chain truly breaks its rule, and no violation
is missed in silence.
Situation: Behaviors.setup(context => ShardingProducerController(...)), where the set-up only starts
the region. Each paid job goes to an entity of its own, which releases. A gap is a right answer.
Control: the same behavior is spawned with no set-up around it.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("Delivering.scala", "ControllerInSetUp.scala")
    lab.monitor("any.rules")
    conclude(
        lab.judge(lab.service("cranes", "cranes").await_line("done"), may_have_gaps=["sharded"])
    )
