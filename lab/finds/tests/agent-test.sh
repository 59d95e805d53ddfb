#!/usr/bin/env bash
# One of the agent's tests on a real application, though the build may leave it out.
exec mvn -B -q -Dquick verify -pl agent -am -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false \
  -Dfailsafe.failIfNoSpecifiedTests=false -Dit.test="$1#$2" -Dopen=true
