#!/usr/bin/env bash
# Usage: scripts/measure-hosts.sh HOSTS_FILE [UP_FLAG...] -- [LOAD_FLAG...]
# Runs one checked load on a new cluster of separate machines; docs/testbed.md has the format of HOSTS_FILE.
# Run it on the machine whose role is load. Every machine needs this checkout at the same path, after `make build`.
# REMOTE_SHELL (default: ssh -tt) is called with a host and a command, which it must run as root and end when it is ended.
set -euo pipefail
testbed="$(realpath "$(dirname "$0")/../bin/sitefs-testbed")"
hosts="$(sed -e 's/#.*//' -e 's/\r//' -e '/^[[:space:]]*$/d' "$1")"
shift
up_flags=()
while [ "${1:---}" != -- ]; do
	up_flags+=("$1")
	shift
done
shift || true
read -ra remote_shell <<<"${REMOTE_SHELL:-ssh -tt}"

directory="$(mktemp -d)"
secret="$(head -c 24 /dev/urandom | base64)"
trap 'jobs -p | xargs -r kill; wait; echo "Each machine keeps its state and logs in $directory"' EXIT
index=0
while read -r host role; do
	# The same path on every machine, and a subdirectory for each, so that several can share one file system.
	command="$(printf '%q ' exec "$testbed" up --dir "$directory/$index" --hosts "$directory/$index.hosts" --host-index "$index" \
		--secret-file "$directory/$index.secret" "${up_flags[@]}")"
	set_up="$(printf 'umask 077; mkdir -p %q; echo %q >%q; echo %q >%q; ' "$directory" "$hosts" "$directory/$index.hosts" "$secret" "$directory/$index.secret")"
	if [ "$role" = load ]; then
		description="$directory/$index/cluster.json"
		bash -c "$set_up$command" &
	else
		"${remote_shell[@]}" "$host" "$(printf 'bash -c %q' "$set_up$command")" </dev/null &
	fi
	index=$((index + 1))
done <<<"$hosts"

until [ -f "${description:?no host has the role load}" ]; do
	[ "$(jobs -pr | wc -l)" = "$index" ] || { echo "a host has ended" >&2; exit 1; }
	sleep 1
done
"$testbed" load --cluster "$description" --max-reading 64 "$@"
