#!/bin/sh
# Promise: a loss touches only the verdicts that it could change (docs/semantics.md).
# Situation: A cold shard's extractor leaves its command whole, and an unrelated rule is broken.
# Control: with CONTROL=1, the extractor is one plain case.
exec "$(dirname "$0")/../agent/run.py" whole-command reported
