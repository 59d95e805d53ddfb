#!/usr/bin/env bash
# Run it from the project's root, with PORT set. CONTROL=1 leaves the trigger out.
# It runs a copy of the case, and of what that needs, on Akka 2.6.21.
here=$(dirname "$0")
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
mkdir "$copy/cases"
cp "$here/run.py" "$copy"
ln -s "$(realpath "$here/harness")" "$copy"
for file in Support.scala exceptionally-pipe.scala exceptionally-pipe.rules; do
  sed 's/org\.apache\.pekko/akka/g; s/pekko/akka/g' "$here/cases/$file" >"$copy/cases/$file"
done
sed '/pekko-http/d; s/org\.apache\.pekko/com.typesafe.akka/; s/pekko-/akka-/; s/>1\.7\.0</>2.6.21</' \
  "$here/pom.xml" >"$copy/pom.xml"
"$copy/run.py" exceptionally-pipe
