#!/usr/bin/env bash
# One seed of the simulation: under random faults, or in the harder case that is named second.
exec mvn -B -q -Dquick test -pl monitor -am -Dsurefire.failIfNoSpecifiedTests=false \
  -Dtest='SimulationTest#oneSeed' -Dseed="$1" ${2:+"-Dscenario=$2"}
