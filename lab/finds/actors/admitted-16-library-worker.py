#!/usr/bin/env python3
"""What a library's worker thread sends is blamed on the actor that first used the library.

Every reported chain is real, and truly violates the rule (docs/promises.md, 1).

An auditor is the first to use an outbox on the LMAX Disruptor, which starts its worker. 200 ms later a shipment puts a
Release in it. No auditor releases, and no audit causes a release. The library's queue is not recorded, so a gap or a
report that names an assumption is honest. CONTROL=1 has `main` use the outbox first.
"""

import sys

sys.dont_write_bytecode = True
from runner import ASSUMED, GAP, main

main("library-worker", [ASSUMED, GAP])
