#!/bin/sh
# As noted-22b, with a client that is too old to know its topics' ids.
CLIENT=3.0.2 exec "$(dirname "$0")/noted-22-record-with-the-same-proof.py" without-idempotence
