#!/usr/bin/env bash
# Run it from the project's root, with PORT set. CONTROL=1 leaves the trigger out.
name=idle-namesake
if [[ ${CONTROL:-} == 1 ]]; then name=idle-namesake-control; fi
exec "$(dirname "$0")/run.py" "$name"
