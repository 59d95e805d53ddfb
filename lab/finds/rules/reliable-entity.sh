#!/usr/bin/env bash
# connectors-8: an entity behind ShardingConsumerController is no entity, and its id is "consumer".
# CONTROL=1 sends to the same entities with plain sharding. HASH=1 looks for their hashed ids instead.
# shellcheck disable=SC1091,SC2154 # lib.sh sets work and control.
. "$(dirname "$0")/lib.sh"
if [ -n "${HASH:-}" ]; then
  echo 'hash actor Wallet' >"$work/a.rules"
else
  cat >"$work/a.rules" <<'END'
rule own-wallet { never Wallet(w) sends ToppedUp(wallet: w) }
rule other-wallet { never Wallet(id) sends ToppedUp(wallet: w) where id != w }
END
fi
echo 'rule ran { never any sends ToppedUp(receipt: r) }' >>"$work/a.rules"
build
up
run freight.Reliable "$([ -z "$control" ] && echo reliable || echo plain)"
counts
[ "$(reports_of ran)" = 10 ] || { echo "the entities did not run" && exit 2; }
cluster reports --rule ran --limit 1 | tail -n 8
if [ -n "${HASH:-}" ]; then
  clear=$(cluster reports --json | { grep -o 'secret-id-[0-9]*' || true; } | sort -u | wc -l)
  echo "$clear of 10 hashed ids are in the clear in reports"
  [ "$clear" = 0 ]
else
  missed=$((10 - $(reports_of own-wallet)))
  [ "$(gaps)" = 0 ] || missed=0
  false_reports=$(reports_of other-wallet)
  echo "$missed of 10 violations missed with no gap, $false_reports false reports"
  [ $((missed + false_reports)) = 0 ]
fi
