#!/usr/bin/env bash
# Run it from the project's root, with PORT set. CONTROL=1 leaves the trigger out.
cores=2
[ "${CONTROL:-}" = 1 ] && cores=4
export JDK_JAVA_OPTIONS="-XX:ActiveProcessorCount=$cores"
exec "$(dirname "$0")/run.py" two-cores decided
