#!/bin/sh
# Promise: `through` passes a request and its continuations (docs/semantics.md).
# Situation: A route asks for a payment, and then answers with a stream, whose stage sends the Release.
# Control: with CONTROL=1, the response is strict.
exec "$(dirname "$0")/../agent/run.py" streamed-after-an-ask
