#!/bin/sh
# Promise: an element is caused by whoever offered it (docs/services.md).
# Situation: A queue with no buffer drops a waiting offer for a later one.
# Control: with CONTROL=1, its buffer holds one element.
exec "$(dirname "$0")/../agent/run.py" replaced-offer
