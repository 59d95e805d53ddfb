#!/usr/bin/env python3
"""Once sharding buffers a command, rules on the sends of its fields' types give only suspects.

Promise: a violation in a healthy run is reported (docs/semantics.md).
Situation: the first command of each shard holds an Ack. The extractor leaves it whole. Other keys
are released with no Ack.
Control: the shards have started before, so nothing with an Ack is buffered.
"""

import sys

sys.dont_write_bytecode = True
from wrapped_service import play

play("Buffered.scala")
