#!/usr/bin/env bash
# One case of the simulation's single faults, by its name, though the build leaves it out.
exec mvn -B -q -Dquick test -pl lab/simulation -am -Dsurefire.failIfNoSpecifiedTests=false \
  -Dtest="SingleFaultsTest#$1"
