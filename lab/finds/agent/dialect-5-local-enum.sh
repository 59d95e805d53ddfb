#!/bin/sh
# Promise: any case of a Scala 3 enum can be named as a type (docs/language.md).
# Situation: The enum is declared inside a method.
# Control: with CONTROL=1, it is at the top of the file.
exec "$(dirname "$0")/../libraries/run" local-enum
