#!/usr/bin/env bash
# Three of the fleet's days in half an hour, at a low rate. What is kept for a set time has filled up after two of them,
# so in the third no monitor's live heap may grow much, nor its ledger but for findings and nodes, which a retention bounds.
# HISTOGRAMS names a folder for what each heap held.
MEMORY=${MEMORY:-600m}
. "$(dirname "$0")/common"

# Prints each monitor's live heap in kB.
heaps() {
  for number in 0 1 2 3 4; do
    jcmd "$(cut -d' ' -f1 "$cluster/monitor-$number/pid")" GC.class_histogram |
      tee "${HISTOGRAMS:-$dir}/heap-$number-$1" | awk '/^Total/ { printf "%d ", $3 / 1000 }'
  done
}

# Prints the most that a heap has grown since minute 20, in percent. Its arrays of bytes rise and fall by 12 MB
# with the Raft log's cache, so they are held against the most that any monitor had until then.
heap_growth() (
  cd "${HISTOGRAMS:-$dir}" && awk '
    $4 == "[B" { bytes[FILENAME] = $3; if (FILENAME !~ /30$/ && $3 > peak) peak = $3 }
    /^Total/ { rest[FILENAME] = $3 - bytes[FILENAME] }
    END {
      for (n = 0; n < 5; n++) {
        last = "heap-" n "-30"
        printf "%.1f\n%.1f\n", 100 * rest[last] / rest["heap-" n "-20"] - 100, 100 * bytes[last] / peak - 100
      }
    }' heap-?-{10,15,20,30} | sort -n | tail -n 1
)

# Prints the kB that the first monitor's store holds: of findings and nodes with their indexes, and of all else.
stored() {
  java -Djava.io.tmpdir="$dir" -cp "$(find build -name 'rocksdbjni*.jar' -print -quit)" \
    "$(dirname "$0")/StoredBytes.java" "$cluster"/monitor-0/ledger/store-* | tee "${HISTOGRAMS:-$dir}/store-$1" | awk '
    { kb[$1 ~ /^(report|by|change|group|violated|gap|keys|incident|reason|susp|cleared|node)/] += $2 / 1000 }
    END { printf "%d %d\n", kb[1], kb[0] }'
}

# Prints how many entries the closed files of its Raft log hold.
logged() {
  find "$cluster/monitor-0/ledger/logs" -name 'log_[0-9]*' -printf '%f\n' | awk -F '[_-]' '{ n += $3 - $2 + 1 } END { print n + 0 }'
}

up
sim --fleet-day --all-peers --text-ids --slow-hops --old-acks 120 --nodes "${NODES:-150}" --rate "${RATE:-1500}" --ramp 30 \
  --seconds 1810 --rules lab/workload/src/main/resources/io/causeline/workload/teams.rules
await_load
began=$SECONDS rest=()
for minute in 5 10 15 20 25 30; do
  while ((SECONDS - began < 60 * minute + 25)); do sleep 1; done
  kill -0 "$sim" || exit 2
  heaps $minute >"$dir/heaps-$minute"
  read -r asked "rest[$minute]" < <(stored $minute)
  entries=$(logged)
  echo "minute $minute: heaps $(cat "$dir/heaps-$minute")kB, ledgers $(du -sk "$cluster"/monitor-*/ledger | cut -f1 | xargs) kB"
  echo "  the first: $asked kB of findings and nodes, ${rest[minute]} kB of all else, $entries entries of the log;" \
    "kB on disk: $(cd "$cluster/monitor-0/ledger" && du -sk logs store-*/*.log store-* | xargs)"
done
verify
((rest[20] > 0 && rest[30] > 0)) || exit 2
if ((100 * rest[30] > 105 * rest[20] || entries > 2 * 2048)); then
  echo "the ledger keeps more than it was asked to"
  exit 1
fi
judge "$(heap_growth)" 5 "the most that a heap grew in the last ten minutes, in percent"
