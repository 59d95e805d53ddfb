#!/bin/sh
# Promise: "If the application has a message of that name, the name does not also mean Pekko's" class
# (docs/language.md).
# Situation: The application's Done is a case of a Scala 3 enum. Half of the docks get only Pekko's Done.
# Control: with CONTROL=1, those docks get neither.
exec "$(dirname "$0")/../libraries/run" enum-namesake
