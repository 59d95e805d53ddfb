#!/usr/bin/env python3
"""A message is received twice if its handler misses in a Guava cache and then stashes it.

Promise: "A stashed message is received, counted and ordered once, when it is finally handled"
(docs/semantics.md).
Situation: the handler asks a LoadingCache, which completes a future that nobody else sees.
Control: the cache has the key already.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import Run

OPENED = """
show k
rule opened {
  when Gate receives Release(k: k)
  must be preceded by Gate receives Ack(k: k) within 1m
}
"""

with Run("CacheThenStash", OPENED, "guava/pom.xml") as run:
    code = run.verdicts()
sys.exit(code)
