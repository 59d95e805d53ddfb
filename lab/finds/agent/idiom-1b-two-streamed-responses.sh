#!/bin/sh
# Promise: a connection orders nothing by itself (docs/services.md).
# Situation: One request's route sends an Ack, and answers with a stream. Another request's streamed response sends the Release.
# Control: with CONTROL=1, the second response is strict.
BOTH_STREAM=1 exec "$(dirname "$0")/../agent/run.py" stream-after-a-stranger
