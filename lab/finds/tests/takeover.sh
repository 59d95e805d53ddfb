#!/usr/bin/env bash
# One of the engine's takeover tests, by its name, though the build leaves it out.
exec mvn -B -q -Dquick test -pl engine -am -Dsurefire.failIfNoSpecifiedTests=false \
  -Dtest="TakeoverTest#$1"
