#!/usr/bin/env python3
"""A replica takes a step for each event that comes by direct replication.

Promise: "A replica's handling of another's event: no step" (docs/recording.md), so `within N steps`
counts only its commands. Every reported chain truly breaks its rule, and no violation is
missed in silence.
Situation: an auction has two replicas under ReplicatedSharding, with withEventPublishing(true). The
west receives Open, the east persists three bids, and the west receives Close and releases.
Control: the same events come by the journal's query alone.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("DirectReplication.scala")
    lab.start_postgres()
    lab.monitor("steps.rules")
    conclude(lab.judge(lab.service("auctions", "auctions").await_line("done")))
