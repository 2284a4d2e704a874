#!/usr/bin/env bash
# Writes COMMIT.tar.gz. Usage: write-fixture.sh COMMIT PATH_OF_ITS_LAUNCHER
set -euo pipefail

commit=$1
launcher=$(readlink -f "$2")
source_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
work_directory=$(mktemp -d)
cd "$work_directory"
echo "127.0.0.1 node1.loopback.test" >hosts
export JAVA_TOOL_OPTIONS=-Djdk.net.hosts.file=$work_directory/hosts
address=node1.loopback.test:14291

"$launcher" server --data-directory node --listen "$address" --initial-nodes "$address" --replicas 1 --shards 2 --loops 2 \
  --memory-mib 1024 --http-listen off --warmup-seconds 0 >node.log 2>&1 &
pid=$!
trap 'kill -KILL "$pid" 2>/dev/null || true; rm -rf "$work_directory"' EXIT
[[ $commit == 5712d50 ]] || "$launcher" init --connect "$address"
"$launcher" status --connect "$address" --timeout 60 --wait 60
for index in 0 1 2 3 4 5; do
  "$launcher" put "key$index" "value$index$(printf '0123456789%.0s' {1..2000})" --connect "$address"
done
kill -KILL "$pid"
wait "$pid" || true
# Preallocated log segments are mostly zeros.
find node -type f -size +1M -exec fallocate --dig-holes {} \;
tar --create --sparse --gzip --owner=0 --group=0 --file "$source_directory/$commit.tar.gz" --directory node .
