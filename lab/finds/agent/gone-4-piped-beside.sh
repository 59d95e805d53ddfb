#!/usr/bin/env bash
# Run it from the project's root, with PORT set. CONTROL=1 leaves the trigger out.
name=piped-beside
if [[ ${CONTROL:-} == 1 ]]; then name=piped-beside-control; fi
exec "$(dirname "$0")/run.py" "$name"
