#!/usr/bin/env bash
# Usage: scripts/measure-wan.sh [UP_FLAG...] -- [LOAD_FLAG...]
# Runs one checked load on a new cluster of the wan profile. Needs root and `make build`.
# FAULT, such as "partition store1", is injected when the measurement starts, and REPAIR 10 seconds later.
set -euo pipefail
testbed="$(dirname "$0")/../bin/sitefs-testbed"
up_flags=()
while [ "${1:---}" != -- ]; do
	up_flags+=("$1")
	shift
done
shift || true

directory="$(mktemp -d)"
"$testbed" up --dir "$directory" --profile wan "${up_flags[@]}" &
up_id=$!
trap 'kill "$up_id"; wait; rm -rf "$directory"' EXIT
until [ -f "$directory/cluster.json" ]; do
	kill -0 "$up_id"
	sleep 0.2
done

inject_fault() { [ -z "$1" ] || xargs "$testbed" fault --dir "$directory" <<<"$1"; }
"$testbed" load --cluster "$directory/cluster.json" --max-reading 64 "$@" 2>&1 | while IFS= read -r line; do
	echo "$line"
	if [[ "$line" == *msg=measuring* ]]; then
		inject_fault "${FAULT:-}"
		sleep 10
		inject_fault "${REPAIR:-}"
	fi
done
