#!/usr/bin/env python3
"""What a persistent actor sends as it starts is reported as concurrent with its earlier incarnation.

If the old one stopped first in the same actor system, the new one follows all that it did (recording.md, Entities).

A truck sends Parked, persists and stops. Two seconds later it is started under the same persistence id, and sends
Resumed from its constructor or set-up. The id is known moments later, so the verdicts must be right. Where the order
of two incarnations is not shown it is "unknown, and never absent" (semantics.md, 1), so a gap is accepted too.
CONTROL=1 sends Resumed once the truck has recovered.
"""

import sys

sys.dont_write_bytecode = True
from runner import GAP, main

main("before-the-id", [GAP])
