#!/bin/sh
# Promise: Every reported chain is real (docs/promises.md).
# Situation: A thread is renamed between two sends, as ScalaTest renames its own for each suite. The
# report of the second send must give the name that the thread had then.
here=$(dirname "$0")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$here/pom.xml" "$work"
mvn -B -q -f "$work" dependency:copy-dependencies -DoutputDirectory="$work/lib" || exit 2
javac -cp "$work/lib/*" -d "$work" "$here/thread-name/Repro.java" || exit 2
./causeline gate --rules "$here/thread-name/repro.rules" -- java -cp "$work:$work/lib/*" Repro >"$work/said" 2>&1
grep 'suite.* sends Bad' "$work/said" || exit 2
! grep -q first-suite "$work/said"
