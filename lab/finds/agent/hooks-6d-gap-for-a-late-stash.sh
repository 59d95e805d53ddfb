#!/usr/bin/env bash
# Run it from the project's root, with PORT set. CONTROL=1 leaves the trigger out.
output=$("$(dirname "$0")/run.py" stashed-too-late)
status=$?
echo "$output"
((status == 0)) || exit "$status"
unchecked=$(grep -oE '[0-9]+ under a gap' <<<"$output") || unchecked="0 under a gap"
echo "$unchecked, in a healthy run"
[[ $unchecked == "0 under a gap" ]]
