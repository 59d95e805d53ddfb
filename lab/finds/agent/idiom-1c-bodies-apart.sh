#!/bin/sh
# Promise: a connection orders nothing by itself, and what the framework hands on keeps its past (docs/semantics.md).
# Situation: Bodies and WebSockets act after their own route, after another's, and around the server's start and end.
# Control: with CONTROL=1, all responses are strict.
exec "$(dirname "$0")/../agent/run.py" bodies-apart decided
