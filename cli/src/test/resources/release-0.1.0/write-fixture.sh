#!/usr/bin/env bash
# Writes files.tar.gz. Usage: [PORT=8290] write-fixture.sh PATH_OF_THE_LAUNCHER_OF_0.1.0
set -euo pipefail

launcher=$(readlink -f "$1")
port=${PORT:-8290}
source_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
work_directory=$(mktemp -d)
declare -A pids
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; rm -rf "$work_directory"' EXIT
mkdir "$work_directory/files"
cd "$work_directory/files"
for number in 1 2 3 4; do echo "127.0.0.$number node$number.loopback.test"; done >../hosts
export JAVA_TOOL_OPTIONS=-Djdk.net.hosts.file=$work_directory/hosts
cp "$source_directory/WriteFixture.java.txt" ../WriteFixture.java
initial_nodes=node1.loopback.test:$port,node2.loopback.test:$port,node3.loopback.test:$port

start_node() {
  "$launcher" server --data-directory "node$1" --listen "node$1.loopback.test:$port" --loops 1 --memory-mib 1024 \
    --http-listen off --warmup-seconds 0 "${@:2}" >"../node$1.log" 2>&1 &
  pids[$1]=$!
}

run_phase() {
  "$JAVA_HOME/bin/java" -cp "$("$launcher" class-path)" ../WriteFixture.java "$1" "$initial_nodes" "${@:2}" >>ids.properties
}

for number in 1 2 3; do start_node "$number" --zone "zone$number" --initial-nodes "$initial_nodes" --shards 3; done
"$launcher" status --connect "$initial_nodes" --timeout 60 --wait 60
run_phase flushed
start_node 4 --zone zone1 --join "$initial_nodes"
until "$launcher" node remove 1 --connect "$initial_nodes"; do sleep 1; done
wait "${pids[1]}" || true
unset 'pids[1]'
"$launcher" node wait --connect "$initial_nodes"
run_phase filler
for number in 2 3 4; do
  until compgen -G "node$number/loop-0/state/*.sst" >/dev/null; do sleep 1; done
done
sleep 5
run_phase logged
"$launcher" backup backup --connect "$initial_nodes"
"$launcher" export export.jsonl --connect "$initial_nodes"
run_phase undecided "${pids[@]}"
wait || true
pids=()

"$launcher" certificates create-authority --directory tls/authority --days 36500
for role in node administrator client; do
  "$launcher" certificates issue --authority tls/authority --role "$role" --directory "tls/$role" --days 36000
done
# Preallocated log segments and the filler's values are mostly zeros.
find . -type f -size +1M -exec fallocate --dig-holes {} \;
tar --create --sparse --gzip --owner=0 --group=0 --file "$source_directory/files.tar.gz" .
