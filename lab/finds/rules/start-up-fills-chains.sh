#!/usr/bin/env bash
# K24: a thread's waits at its start fill a later chain, which then says that it is incomplete.
# CONTROL=1 waits only twice.
. "$(dirname "$0")/lib.sh"
asks=600
[ -z "$control" ] || asks=2
echo 'rule keeps { never any sends Discard(id: i) }' >"$work/a.rules"
build
up
run freight.StartUp $asks
[ "$(reports_of keeps)" = 1 ] || exit 2
incomplete=$(cluster reports --json | grep -c '"complete":false' || true)
echo "$incomplete of 1 chains are incomplete"
[ "$incomplete" = 0 ]
