#!/bin/sh
# user-2: a race that a look-up through a cache orders by accident had no fork, and did not name the cache.
said=$(./causeline rules test "$(dirname "$0")/no-fork/repro.rules" --reports) || exit 2
echo "$said"
echo "$said" | grep -q 'sends Capture.*<== fork' && echo "$said" | grep -q 'why .*Cache'
