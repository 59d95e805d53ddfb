#!/usr/bin/env bash
# Run it from the project's root, with PORT set. CONTROL=1 leaves the trigger out.
# The run is healthy, so a verdict under a gap is the bug.
out=$("$(dirname "$0")/run.py" companion-set-up)
code=$?
echo "$out"
[ "$code" = 0 ] || exit "$code"
unchecked=$(grep -o '[0-9]* under a gap' <<<"$out" | awk '{sum += $1} END {print sum + 0}')
echo "$unchecked of 20 violations are under a gap"
[ "$unchecked" = 0 ]
