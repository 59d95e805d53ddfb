#!/usr/bin/env bash
# One of the lab's checks.
exec lab/check "$1"
