#!/usr/bin/env bash
# Writes files.tar.gz. Usage: [PORT=2290] write-fixture.sh PATH_OF_THE_LAUNCHER [OUTPUT_DIRECTORY]
set -euo pipefail

source_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$source_directory"/../release-0.1.0/{write-fixture.sh,WriteFixture.java.txt} "$work_directory"
patch --directory "$work_directory" --strip 1 <"$source_directory/fixture.patch"
PORT=${PORT:-2290} "$work_directory/write-fixture.sh" "$1"
mv "$work_directory/files.tar.gz" "${2:-$source_directory}"
