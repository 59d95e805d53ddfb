#!/usr/bin/env python3
"""A log line that reaches an application's actor is taken for a root, so correct flows are reported.

Promise: "Wherever the framework hands something on in a way that is not recorded, the past is unknown", and is
never a root (semantics.md §1).
Situation: a step calls log.warning. An actor that has subscribed to Logging.Warning sends a Page for it.
No rule names the log line.
Control: CONTROL=1 publishes a message of the application's own on the same event stream.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import Run

RULES = """
show k
rule pages {
  when Shipment receives Go(k: k)
  must be followed by Alerter sends Page(k: k) within 5s
}
rule page-has-a-cause {
  when Alerter sends Page(k: k)
  must be caused by Shipment receives Go(k: k) within 1m
}
"""

with Run("LogListener", RULES) as run:
    code = run.verdicts(gaps_are_fine=True)
sys.exit(code)
