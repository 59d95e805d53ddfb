#!/bin/sh
# Promise: routers are transport, and spawning is a message (docs/semantics.md).
# Situation: an actor sends an ack, and then AdjustPoolSize to its pool. The new routee's start sends a release, under `through`.
# Control: with CONTROL=1, the actor spawns a second pool instead.
exec "$(dirname "$0")/../agent/run.py" grown-through
