#!/usr/bin/env bash
# The application's p99, with the agent and without.
exec bench/mirror check
