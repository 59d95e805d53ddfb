#!/usr/bin/env bash
# Of four simulators, one passes the test of its links and then answers nobody. The others must
# start without it, and not wait for five minutes. With CONTROL=1 it answers.
set -euo pipefail
[ -n "${INSIDE:-}" ] || { ./causeline --version >/dev/null && INSIDE=1 exec unshare --net "$0"; }
ip link set lo up
dir=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null || true; ./causeline down --dir "$dir/cluster" >/dev/null; rm -rf "$dir"' EXIT
./causeline up --dir "$dir/cluster" --monitors 1 --port 7400 >/dev/null
for port in 7601 7602 7603 7604; do
  ./causeline sim --dir "$dir/cluster" --truth "$dir/$port" --collector 127.0.0.1:7490 \
    --address "127.0.0.1:$port" --nodes 8 --rate 2000 --actors 2000 --seconds 5 >/dev/null &
done
started=0
while read -r -t 90 line; do
  echo "$line"
  if [[ $line == *"machines are fit"* && -z ${CONTROL:-} ]]; then
    nft 'add table ip lab; add chain ip lab in { type filter hook input priority 0; }; add rule ip lab in tcp dport 7601 drop'
  elif [[ $line == *"The load has started"* ]]; then
    started=1
    break
  fi
done < <(exec ./causeline verify --dir "$dir/cluster" --truth "$dir/truth" --simulators 4 2>&1)
kill $! 2>/dev/null || true
if ((started)); then echo "The load has started"; else echo "The load did not start" && exit 1; fi
