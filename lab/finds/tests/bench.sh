#!/usr/bin/env bash
# One benchmark that verifies its run, and exits 1 if there was a gap.
exec "bench/$1" "${@:2}"
