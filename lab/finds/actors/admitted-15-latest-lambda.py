#!/usr/bin/env python3
"""A lambda beside a `pipeTo` makes a state named Done pass for a message, which hides Pekko's Done.

If the application's class is no message, what the framework's could decide is unchecked (language.md, Patterns).

A method calls `states.getOrElseUpdate(k, Done)`, and then pipes a future of Pekko's Done. The rules say `Done`. A gap
is right, and so is matching Pekko's. CONTROL=1 calls `putIfAbsent`, which makes no lambda.
"""

import sys

sys.dont_write_bytecode = True
from runner import CONTROL, GAP, main

main("latest-lambda-control" if CONTROL else "latest-lambda", [GAP])
