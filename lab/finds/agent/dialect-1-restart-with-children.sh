#!/bin/sh
# Promise: a step is an actor handling one message, and lifecycle signals are none (docs/semantics.md).
# Situation: A supervised typed truck with four children restarts, and confirms in its second step.
# Control: with CONTROL=1, it has no children.
exec "$(dirname "$0")/../agent/run.py" restart-with-children decided
