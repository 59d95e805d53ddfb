#!/bin/sh
# Promise: a future's completion causes what follows its read in the step that made it (docs/semantics.md).
# Situation: The seed function of a batch stage asks for a payment, and waits for the ack.
# Control: with CONTROL=1, a map before that stage does so.
exec "$(dirname "$0")/../agent/run.py" wait-in-a-batch
