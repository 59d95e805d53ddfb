#!/usr/bin/env python3
"""guest-1: one actor's retry loop runs a monitor out of heap.

Promises (docs/monitors.md): a flood of violations gives way under a gap of its own rule, and "a
failure or an overload costs time first, and then a gap".

The situation: a rule says that a job is handled at most once. One actor gives one small job back to
itself 100,000 times. Reports or a gap for that are right. No monitor may run out of memory, and a
second, trivial rule must get each report in time.

CONTROL=1 sends as many messages, each with a job of its own.
"""

import os
import sys

from pressed import CONTROL, Run

RULES = """
rule at-most-once {
  when Dock receives Hop(id: i)
  must not be preceded by Dock receives Hop(id: i) within 10s
}
"""
RETRIES = os.environ.get("RETRIES", "100000")

with Run(RULES, os.environ.get("HEAP", "512m"), monitors=1) as run:
    run.do(f"hops {RETRIES} 0 0" if CONTROL else f"hops 1 {RETRIES} 0")
    run.watch(60)
    sent, lacking, late = run.trivial()
    run.gaps()
    deaths = run.deaths()

print(
    f"{deaths} monitors ran out of memory.",
    f"Of the trivial rule's {sent} violations, {lacking} have no report, and {late} got it after 10 s",
)
sys.exit(1 if deaths or lacking or late else 0)
