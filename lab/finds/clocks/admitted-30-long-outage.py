#!/usr/bin/env python3
"""What a node records after 17 minutes without its monitors is thrown away when it arrives.

The contract says "Delay is no loss either. Records that come late ... give their reports" (semantics.md, 3),
and that an outage is a gap only for JVMs that had not joined (losses.md).

The monitor is stopped for 19 minutes while a small shop runs on. Its clock is right, and its records fit in the
agent's buffer and the monitor's log.
Every violation of the outage must be reported afterwards: no ack exists for those keys, so no
error of a clock could change a verdict. CONTROL=1 makes the outage last 200 s.
It takes 20 minutes, nearly all of them idle.
"""

import sys

sys.dont_write_bytecode = True
sys.path += ["lab/finds/losses"]
from outage import main
from harness.script import CONTROL

main(200 if CONTROL else 1140, log_minutes=60)
