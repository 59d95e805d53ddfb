#!/bin/sh
# Promise: not having seen an order is evidence only where it would have been seen (docs/semantics.md).
# Situation: An actor pays and then spawns. A timer finds that name taken, and releases.
# Control: with CONTROL=1, the payment also comes before the timer is set.
exec "$(dirname "$0")/../agent/run.py" taken-name
