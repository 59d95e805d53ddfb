#!/usr/bin/env bash
# One case of the property test, by its seed.
exec lab/conformance/run 1 "$1"
