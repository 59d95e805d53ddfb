#!/bin/sh
# Promise: a typed actor's kind is the class in which its behavior is written (docs/agent.md).
# Situation: Behaviors are written in @specialized classes and traits, and get such a message.
# Control: with CONTROL=1, the behaviors are for a type that is not specialized.
exec "$(dirname "$0")/../agent/run.py" specialized exact
