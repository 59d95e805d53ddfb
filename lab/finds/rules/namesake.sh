#!/usr/bin/env bash
# rules-1b: the application's own Done also matches Pekko's.
# CONTROL=1 writes its qualified name.
. "$(dirname "$0")/lib.sh"
type=Done
[ -z "$control" ] || type=freight.namesakes.Done
cat >"$work/a.rules" <<END
rule ran { never Packer receives String }
rule never-finishes { never Packer sends $type }
END
build
up
run freight.namesakes.Namesakes
[ "$(reports_of ran)" = 10 ] || exit 2
false_reports=$(reports_of never-finishes)
echo "$false_reports false reports"
[ "$false_reports" = 0 ]
