#!/bin/sh
# Promise: an element keeps its causes through the stages that group it (docs/semantics.md).
# Situation: The input of groupedWithin ends while an element waits behind a full group.
# Control: with CONTROL=1, no element waits.
exec "$(dirname "$0")/../agent/run.py" last-of-a-group decided
