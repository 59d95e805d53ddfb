#!/usr/bin/env bash
# Run it from the project's root, with PORT set. CONTROL=1 leaves the trigger out.
# A heap under 240 MB has the smaller ring.
_JAVA_OPTIONS=-Xmx230m exec "$(dirname "$0")/run.py" quick-stash
