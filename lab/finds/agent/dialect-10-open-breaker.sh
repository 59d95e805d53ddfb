#!/bin/sh
# Promise: not having seen an order is evidence only where it would have been seen (docs/semantics.md).
# Situation: An actor pays and then opens a circuit breaker. A timer's call fails fast, and it releases.
# Control: with CONTROL=1, the payment also comes before the timer is set.
exec "$(dirname "$0")/../agent/run.py" open-breaker
