#!/usr/bin/env python3
"""A node with no gRPC is a gap once it listens to a `Context` of grpc-context 1.27.

Promise: a library that is not recorded is outside, and makes no gap (docs/services.md).
Situation: the application has the grpc-context that OpenCensus brings, and adds a listener.
Control: it uses no context.
"""

import sys

sys.dont_write_bytecode = True
from wrapped_service import play

play("Traced.scala")
