#!/usr/bin/env python3
"""Under `through`, a periodic job's run does not follow the run before the last.

Each run of a periodic task follows the one before, and `through` passes the two events' own (semantics.md, 1).

A job that `main` schedules opens a batch, and closes it two runs later. The order passes through nothing but that job,
and all of it is recorded, so both rules must be decided rightly. CONTROL=1 closes each batch in the next run.
"""

import sys

sys.dont_write_bytecode = True
from runner import main

main("periodic-through")
