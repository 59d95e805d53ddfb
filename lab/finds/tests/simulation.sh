#!/usr/bin/env bash
# One seed of the simulation: under random faults, or in the harder case that is named second.
exec lab/finds/tests/maven-test.sh lab/simulation SimulationTest oneSeed -Dseed="$1" ${2:+"-Dscenario=$2"}
