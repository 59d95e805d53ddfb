#!/usr/bin/env python3
"""The message inside a sharding envelope of the application's own has no `sends` event.

Shards are transport, and a receive is linked straight to its send (recording.md, Messages).

A shipment sends Release to an entity in an EntityEnvelope, by classic and by typed sharding. One rule wants that send,
and another forbids it. Both must be decided rightly. A gap is honest too, since the sender's node may learn what is
inside only from the extractor. CONTROL=1 uses only Pekko's ShardingEnvelope.
"""

import sys

sys.dont_write_bytecode = True
from runner import GAP, main

main("own-envelope", [GAP])
