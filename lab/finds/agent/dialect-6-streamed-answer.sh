#!/bin/sh
# Promise: what the framework hands on keeps its past, or has an unknown one (docs/semantics.md).
# Situation: A route sends an Ack, and answers curl at once with a stream, whose stage sends the Release.
# Control: with CONTROL=1, the route waits for a timer before it answers.
exec "$(dirname "$0")/../agent/run.py" streamed-answer
