#!/usr/bin/env python3
"""The reply to a MessageWithConfirmation is not caused by its confirmation if that is slow.

Promise: the reply "is caused by your send and its confirmation" (docs/recording.md). Every
reported chain truly breaks its rule, and no violation is missed in silence.
Situation: a sharded consumer confirms a job in the step that receives Ack, and a clerk releases on the
reply. The job takes longer than the controller's internal-ask-timeout, which is 3 s here, or its
default of 60 s with DEFAULTS=1. Pekko then sends the reply with that entity's next job. A gap is a
right answer.
Control: the job takes 0.1 s.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("Delivering.scala", "SlowConsumer.scala")
    lab.monitor("any.rules")
    conclude(lab.judge(lab.service("cranes", "cranes").await_line("done"), may_have_gaps=["slow"]))
