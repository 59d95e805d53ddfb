#!/usr/bin/env bash
# Run it from the project's root, with PORT set, and LATER_JDK set to the home of JDK 25.
# CONTROL=1 leaves the trigger out.
[ -x "${LATER_JDK:-}/bin/java" ] || { echo "set LATER_JDK" && exit 2; }
PATH=$LATER_JDK/bin:$PATH exec "$(dirname "$0")/run.py" map-concurrent-is-a-root decided
