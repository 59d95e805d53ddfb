#!/usr/bin/env python3
"""A report names no assumption if the unrecorded order enters in the middle of a flow.

Where order passes by a way that is not recorded, "such a report names what it assumed" (README.md; docs/promises.md, 1).

A cashier sends the Ack and then marks the key as paid. A handler that waits for a latch, or an actor that polls a
table, releases only after that. No monitor can see this order, so a gap or a report that names an assumption is
honest. A release that is never paid must still be reported. CONTROL=1 has a thread of no actor read the table.
"""

import sys

sys.dont_write_bytecode = True
sys.path += ["lab/finds/actors"]
from runner import ASSUMED, GAP_IF_HELD, main

main("order-in-mid-flow", [ASSUMED, GAP_IF_HELD])
