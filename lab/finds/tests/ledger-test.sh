#!/usr/bin/env bash
# One of the ledger's tests, by its class and name, though the build may leave it out.
exec mvn -B -q -Dquick test -pl ledger -am -Dsurefire.failIfNoSpecifiedTests=false \
  -Dtest="$1#$2" -Dopen=true
