#!/usr/bin/env bash
# One case of the property test, by its seed. No known limit is excused.
export CAUSELINE_OPTS="${CAUSELINE_OPTS:-} -Dconformance.strict=true"
exec lab/conformance/run 1 "$1"
