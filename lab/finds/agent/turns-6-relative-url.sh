#!/usr/bin/env bash
# Run it from the project's root, with PORT set. CONTROL=1 leaves the trigger out.
# The run is healthy, so a gap fails it too.
said=$("$(dirname "$0")/run.py" relative-url)
status=$?
echo "$said"
if ((status == 0)) && [[ $said == *"under a gap"* ]]; then exit 1; fi
exit "$status"
