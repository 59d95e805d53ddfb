#!/usr/bin/env bash
# What `run` and `awkward` share: it builds the services, and starts and stops every process.
here=$(dirname "$(readlink -f "$0")")
port=${PORT:-17400}

refuse() {
  echo "$*" >&2
  exit 2
}

[ -x ./causeline ] || refuse "Run this from the project's root."
for tool in java javac mvn curl unzip; do
  command -v "$tool" >/dev/null || refuse "This needs $tool."
done
pg=$(find /usr/lib/postgresql -name initdb -printf '%h\n' 2>/dev/null | sort -V | tail -n 1) || true
[ -n "$pg" ] || refuse "This needs a PostgreSQL server. On Debian: apt-get install postgresql"

work=$(mktemp -d)
chmod 755 "$work"
servers=()
services=()
result="FAILED: the run did not finish"

stop() {
  [ $# -gt 0 ] || return 0
  kill "$@" 2>/dev/null || true
  wait "$@" 2>/dev/null || true
}

finish() {
  local code=$?
  stop "${services[@]}"
  for cluster in "$work"/*.cluster; do
    [ ! -d "$cluster" ] || ./causeline down --dir "$cluster" >/dev/null 2>&1 || true
  done
  stop "${servers[@]}"
  if [ -n "${KEEP-}" ]; then
    mkdir -p "$KEEP"
    find "$work" -maxdepth 1 \( -name '*.log' -o -name '*.txt' \) -exec cp -t "$KEEP" {} +
  fi
  rm -rf "$work"
  echo "$result"
  exit "$code"
}
trap finish EXIT
trap 'exit 130' INT TERM

await() {
  local what=$1 deadline=$((SECONDS + 120))
  shift
  until "$@" >/dev/null 2>&1; do
    if [ $SECONDS -ge $deadline ]; then
      tail -n 15 "$work"/*.log >&2
      result="FAILED: waited two minutes for $what"
      exit 2
    fi
    sleep 0.5
  done
}

class_path() {
  mvn -B -q -f "$1" ${CLIENT:+"-Dkafka.client=$CLIENT"} \
    org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath \
    -Dmdep.outputFile="$work/path" >"$work/maven.log" 2>&1 || refuse "$(cat "$work/maven.log")"
  cat "$work/path"
}

sql() { "$pg/psql" -X -q -v ON_ERROR_STOP=1 -h 127.0.0.1 -p $((port + 4)) -U postgres "$@"; }

start_postgres() {
  local as=() jar
  mkdir "$work/pg"
  if [ "$(id -u)" = 0 ]; then # PostgreSQL does not run as root.
    chown postgres "$work/pg"
    as=(setpriv --reuid postgres --regid postgres --clear-groups)
  fi
  "${as[@]}" "$pg/initdb" -D "$work/pg" -U postgres -A trust --no-sync >"$work/postgres.log" 2>&1
  "${as[@]}" "$pg/postgres" -D "$work/pg" -h 127.0.0.1 -p $((port + 4)) -k '' -F \
    >>"$work/postgres.log" 2>&1 &
  servers+=($!)
  await PostgreSQL sql -c 'select 1'
  jar=$(tr : '\n' <<<"$libraries" | grep pekko-persistence-jdbc)
  for database in "$@"; do
    sql -c "create database $database"
    unzip -p "$jar" schema/postgres/postgres-create-schema.sql | sql "$database"
  done
}

listening() { (: <"/dev/tcp/127.0.0.1/$1"); }

# Starts a broker on this port and the next. All have one cluster id, as those of one image do.
start_kafka() {
  local path
  path=$(class_path "$here/broker/pom.xml")
  cat >"$work/kafka-$1.properties" <<END
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:$(($1 + 1))
listeners=PLAINTEXT://127.0.0.1:$1,CONTROLLER://127.0.0.1:$(($1 + 1))
controller.listener.names=CONTROLLER
log.dirs=$work/kafka-$1
num.partitions=3
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
group.initial.rebalance.delay.ms=0
END
  java -cp "$path" kafka.tools.StorageTool format -t c2VydmljZXMtZXhhbXBsZQ \
    -c "$work/kafka-$1.properties" >"$work/kafka-$1.log" 2>&1
  java -Xmx512m -XX:TieredStopAtLevel=1 -cp "$path" kafka.Kafka "$work/kafka-$1.properties" \
    >>"$work/kafka-$1.log" 2>&1 &
  servers+=($!)
  await Kafka listening "$1"
}

call() { curl -fsS --noproxy '*' --max-time 40 "${@:2}" "http://127.0.0.1:$1"; }
released() { [ "$(call $((port + 11))/released)" = "$1" ]; }

checked_through() {
  local time
  time=$(./causeline status --dir "$1" --json | grep -o '"checkedThrough": *"[^"]*"' | cut -d'"' -f4)
  [ "$(date -d "$time" +%s)" -ge "$2" ]
}

# Starts a monitor for one variant of the services, with a file of rules.
start_monitor() {
  variant=$1 cluster=$work/$1.cluster
  ./causeline up --dir "$cluster" --monitors 1 --memory 512m --port "$port" --rules "$2" >/dev/null
}

# Takes the main class, the node's name, and options for its JVM.
start_service() {
  java "$(./causeline agent-flag --dir "$cluster" --name "$2")${LINK:+,link-hosts=127.0.0.1}" \
    -Xmx512m -XX:TieredStopAtLevel=1 "${@:3}" -cp "$classes" "freight.$1" \
    "$transport" "$variant" "$port" "${twist-}" >"$work/$variant-$2.log" 2>&1 &
  services+=($!)
}

await_services() {
  await "the payments service" call $((port + 8))/ready
  await "the docks service" released 0
}

# Waits so many seconds for the last deadline, saves the findings, and stops the variant.
collect_findings() {
  local last_deadline=$(($(date +%s) + $1)) limit
  sleep "$1"
  await "the verdicts" checked_through "$cluster" "$last_deadline"
  for what in reports suspects gaps status; do
    limit=(--limit 100000)
    [[ $what = reports || $what = suspects ]] || limit=()
    ./causeline $what --dir "$cluster" >"$work/$variant-$what.txt"
    ./causeline $what --dir "$cluster" --json "${limit[@]}" >"$work/$variant-$what-json.txt"
  done
  stop "${services[@]}"
  services=()
  ./causeline down --dir "$cluster" >/dev/null
  echo "== $variant"
  cat "$work/$variant-status.txt"
}

# Builds the services, and starts the servers for a transport and these variants.
set_up() {
  transport=$1
  echo "Building. Maven downloads the libraries that it lacks."
  libraries=$(class_path "$here/pom.xml")
  classes=$work/classes:$here/src/main/resources:$libraries
  javac -parameters -d "$work/classes" -cp "$libraries" "$here"/src/main/java/freight/*.java
  start_postgres "${@:2}"
  case $transport in kafka* | outbox) start_kafka $((port + 5)) ;; esac
}
