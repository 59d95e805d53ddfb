#!/usr/bin/env bash
# One scenario of the audit.
exec lab/audit/run suite --port "$PORT" "$1"
