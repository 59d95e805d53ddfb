#!/usr/bin/env bash
# connectors-7: a hashed entity's id leaves in the clear, as the name of its backoff supervisor.
# CONTROL=1 runs the same entities with no such supervisor.
# shellcheck disable=SC1091,SC2154 # lib.sh sets work and control.
. "$(dirname "$0")/lib.sh"
cat >"$work/a.rules" <<'END'
hash actor Patient

rule no-bills { never Patient sends Billed(visit: v) }
rule no-starts { never Patient starts }
END
build
up
run freight.Patients "$([ -z "$control" ] && echo backoff || echo plain)"
counts
[ "$(reports_of no-bills)" = 10 ] || { echo "the entities did not run" && exit 2; }
cluster reports | grep -m 3 secret-id- || true
ids() { { grep -aoh 'secret-id-\(10\|[1-9]\)' "$@" || true; } | sort -u | wc -l; }
in_reports=$(cluster reports --json | ids)
on_disk=$(ids -r "$work/cluster")
echo "ids in the clear: $in_reports in reports, $on_disk on the monitor's disk"
[ $((in_reports + on_disk)) = 0 ]
