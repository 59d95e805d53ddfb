#!/usr/bin/env bash
# connectors-10: an `optional` field of proto3 that is not set is read as "" or 0.
# CONTROL=1 reads the same field written as a oneof, which is what `optional` stands for.
# shellcheck disable=SC1091,SC2154 # lib.sh sets work, here and control.
. "$(dirname "$0")/lib.sh"
field=driver
[ -z "$control" ] || field=pilot
cat >"$work/a.rules" <<END
rule needs-one { never any sends Load(shipment: s, $field: null) }
rule has-none { never any sends Load(shipment: s, $field: d) where d != null }
rule ran { never any sends Load(shipment: s) }
END
build
for artifact in "protoc:3.25.8:exe:linux-x86_64" protobuf-java:3.25.8; do
  (cd "$work" && mvn -B -q dependency:copy "-Dartifact=com.google.protobuf:$artifact" -DoutputDirectory=.) || exit 2
done
protoc=$work/protoc-3.25.8-linux-x86_64.exe
chmod +x "$protoc"
mkdir "$work/pb"
classpath="$work/pb:$work/protobuf-java-3.25.8.jar:$classpath"
"$protoc" -I "$here/proto" --java_out "$work/pb" load.proto || exit 2
javac -cp "$classpath" -d "$work/pb" "$work"/pb/pb/*.java "$here/proto/Loads.java" || exit 2
up
run Loads
counts
[ "$(reports_of ran)" = 10 ] || exit 2
missed=$((10 - $(reports_of needs-one)))
[ "$(gaps)" = 0 ] || missed=0
false_reports=$(reports_of has-none)
echo "$missed of 10 violations missed with no gap, $false_reports false reports"
[ $((missed + false_reports)) = 0 ]
