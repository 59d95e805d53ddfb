#!/usr/bin/env python3
"""A Kafka read with no position is taken for a root, though a monitored service wrote its record.

Promise: every reported chain truly breaks its rule, and no violation is missed in silence. With a
client of another version, the agent says that "order through kafka-clients is unknown", and the
records that an interceptor replaces are entrances (docs/services.md).
Situation: the payments, with a known client, publish each key after its Ack. Two services of the
docks release each key that they read. One has kafka-clients 2.6.3. The other has the connector,
with an interceptor that replaces the records. A gap is a right answer for either.
Control: the first has the payments' client, and the second no interceptor.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude
from harness.script import CONTROL

with Crossings() as lab:
    lab.build("Topics.scala", "Entrances.scala")
    libraries = None if CONTROL else lab.with_client("2.6.3")
    lab.start_kafka()
    lab.monitor()
    lab.service("payments", "payments").await_line("done")
    readers = lab.service("other-version", "other-version", libraries=libraries), lab.service(
        "interceptor", "interceptor"
    )
    for reader in readers:
        reader.await_line("done")
    conclude(lab.judge(*readers, may_have_gaps=["other-version", "interceptor"]))
