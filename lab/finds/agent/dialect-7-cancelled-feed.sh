#!/bin/sh
# Promise: a cancelled call is an exit, and whatever tells the other end of it is an entrance (docs/services.md).
# Situation: A client pays and then cancels a response's stream. The server releases when that stream ends.
# Control: with CONTROL=1, the client also pays before its request.
exec "$(dirname "$0")/../agent/run.py" cancelled-feed
