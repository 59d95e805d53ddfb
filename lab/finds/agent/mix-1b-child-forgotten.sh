#!/usr/bin/env bash
# Run it from the project's root, with PORT set. CONTROL=1 leaves the trigger out.
exec "$(dirname "$0")/run.py" child-forgotten decided
