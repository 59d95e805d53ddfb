#!/usr/bin/env bash
# Three of the fleet's days in half an hour, at a low rate. What is kept for a set time has filled up after two of them,
# so in the third no monitor's live heap may grow much. HISTOGRAMS names a folder for what each heap held.
MEMORY=${MEMORY:-600m}
. "$(dirname "$0")/common"

# Prints each monitor's live heap in kB.
heaps() {
  for number in 0 1 2 3 4; do
    jcmd "$(cut -d' ' -f1 "$cluster/monitor-$number/pid")" GC.class_histogram |
      tee "${HISTOGRAMS:-$dir}/heap-$number-$1" | awk '/^Total/ { printf "%d ", $3 / 1000 }'
  done
}

up
sim --fleet-day --all-peers --text-ids --slow-hops --old-acks 120 --nodes "${NODES:-150}" --rate "${RATE:-1500}" --ramp 30 \
  --seconds 1810 --rules lab/workload/src/main/resources/io/causeline/workload/teams.rules
await_load
began=$SECONDS
for minute in 5 10 15 20 25 30; do
  while ((SECONDS - began < 60 * minute + 25)); do sleep 1; done
  kill -0 "$sim" || exit 2
  heaps $minute >"$dir/heaps-$minute"
  echo "minute $minute: heaps $(cat "$dir/heaps-$minute")kB, ledgers $(du -sk "$cluster"/monitor-*/ledger | cut -f1 | xargs) kB"
done
verify
judge "$(cat "$dir/heaps-20" "$dir/heaps-30" | python3 -c "
kb = list(map(int, input().split()))
print(max(round(100 * (kb[5 + n] / kb[n] - 1), 1) for n in range(5)))")" 5 "the most that a heap grew in the last ten minutes, in percent"
