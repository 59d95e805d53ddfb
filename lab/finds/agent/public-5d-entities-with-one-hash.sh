#!/bin/sh
# Promise: every violation has a report or a gap.
# Situation: an entity sends an ack and stops. One whose id was made to share its 64-bit code then sends a release. So do two persistent actors.
# Control: with CONTROL=1, the ids differ in one more character, and so in their codes.
exec "$(dirname "$0")/../agent/run.py" entities-one-hash decided
