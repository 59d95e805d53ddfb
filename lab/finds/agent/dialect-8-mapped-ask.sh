#!/bin/sh
# Promise: "through" passes a request and its continuations (docs/semantics.md).
# Situation: A route asks for a payment, maps the future of the ack, and releases when that completes.
# Control: with CONTROL=1, it does not map the future.
exec "$(dirname "$0")/../agent/run.py" mapped-ask decided
