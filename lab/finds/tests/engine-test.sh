#!/usr/bin/env bash
# One of the engine's tests, by its class and name, though the build may leave it out.
exec mvn -B -q -Dquick test -pl engine -am -Dsurefire.failIfNoSpecifiedTests=false \
  -Dtest="$1#$2" -Dopen=true
