#!/bin/sh
# Promise: a typed actor's kind is the class in which its behavior is written (docs/agent.md).
# Situation: The behavior is written in a Scala object that is declared inside a method.
# Control: with CONTROL=1, the object is a member.
exec "$(dirname "$0")/../agent/run.py" local-object decided
