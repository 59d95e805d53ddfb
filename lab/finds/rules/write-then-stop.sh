#!/usr/bin/env bash
# connectors-2: a write that the journal confirms after its actor has stopped is no `persists`.
# CONTROL=1 stops the actor in the write's callback.
# shellcheck disable=SC1091,SC2154 # lib.sh sets work and control.
. "$(dirname "$0")/lib.sh"
cat >"$work/a.rules" <<'END'
rule never-closed { never Ledger persists Closed(invoice: i) }

rule close-is-stored {
  when Ledger receives Close(invoice: i)
  must cause Ledger persists Closed(invoice: i) within 2s
}
END
build
up
run freight.Ledgers "$([ -z "$control" ] && echo at-once || echo later)"
grep -x 'recovered 10' "$work/application.log" || { echo "the journal does not hold 10 events" && exit 2; }
counts
missed=$((10 - $(reports_of never-closed)))
[ "$(gaps)" = 0 ] || missed=0
false_reports=$(reports_of close-is-stored)
echo "$missed of 10 violations missed with no gap, $false_reports false reports"
[ $((missed + false_reports)) = 0 ]
