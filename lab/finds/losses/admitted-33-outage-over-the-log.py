#!/usr/bin/env python3
"""If an outage is a little longer than `--log-minutes`, none of it is ever checked.

After an outage "the nodes' records are checked late" (losses.md), unless they have left the log (monitors.md).

The log keeps 2 minutes, and the monitor is stopped for 140 s while a small shop runs on. The agent keeps all its records
and delivers them. Those of the last 40 s are well within the log, so at least their violations must be reported.
CONTROL=1 has the log keep 10 minutes.
"""

import sys

sys.dont_write_bytecode = True
from outage import main
from harness.script import CONTROL

main(140, log_minutes=10 if CONTROL else 2, owed_from=100)
