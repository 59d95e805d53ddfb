#!/bin/sh
# Promise: a typed actor's kind is the class in which its behavior is written (docs/agent.md).
# Situation: On Scala 3, an object inside a trait writes its behavior as a partial function.
# Control: with CONTROL=1, it is a total function.
exec "$(dirname "$0")/../libraries/run" nested-kind
