#!/bin/sh
# Promise: wherever the framework hands something on in a way that is not recorded, the past is unknown (docs/semantics.md).
# Situation: an actor sends an ack and then a typed entity's first message. The function given to Entity(...) sends a release.
# Control: with CONTROL=1, that send is inside Behaviors.setup.
exec "$(dirname "$0")/../agent/run.py" entity-factory
