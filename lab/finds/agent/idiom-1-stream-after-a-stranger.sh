#!/bin/sh
# Promise: a connection orders nothing by itself (docs/services.md).
# Situation: One request's route sends an Ack. Another request's streamed response sends the Release.
# Control: with CONTROL=1, the second response is strict.
exec "$(dirname "$0")/../agent/run.py" stream-after-a-stranger
