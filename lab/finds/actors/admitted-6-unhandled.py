#!/usr/bin/env python3
"""`leaves ... unhandled` never matches for an FSM, or for an actor that overrides `unhandled`.

Every violation is reported or lies in a gap (docs/promises.md, 2).

Each actor gets a message that none of its cases fits, under a `never` rule on its own kind. The framework calls
`unhandled`, or the FSM's default handler, so each must be reported. A gap is honest only if `rules check --classpath`
also refuses the rule, as for other events that are never recorded. CONTROL=1 sends such a message only to a plain actor.
"""

import sys

sys.dont_write_bytecode = True
from runner import REFUSAL, main

main("unhandled", [REFUSAL])
