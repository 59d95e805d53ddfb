#!/bin/sh
# Promise: what the framework hands on keeps its past, or has an unknown one (docs/semantics.md).
# Situation: A server is terminated gracefully, and so waits for five routes that send an Ack and answer at once.
# Control: with CONTROL=1, each route waits for a timer before it answers.
exec "$(dirname "$0")/../agent/run.py" drained-server
