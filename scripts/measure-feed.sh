#!/bin/bash
# Runs one load on a new cluster and prints one line: p50/p99/maximum in ms, PUTs and KiB per save.
#
#   scripts/measure-feed.sh PROFILE VARIANT [flags of sitefs-testbed load]
#
# VARIANT is "default", "stages" (also prints the stage times), "no-sequencer", a disable_* key of
# [feed], or a fault that is injected 5 s into the load, such as "kill:sequencer1". The node may
# also be "active-sequencer" or "store-leader". A site with a fault gets a separate, unmeasured load.
# $STORE_FAULTS, such as '{"slow_rate": 0.01}', is sent to every store node. Faults need jq and curl.
# The cluster is created under $TMPDIR. Run `make build` first.
set -u
profile=$1 variant=$2
shift 2
testbed=$(dirname "$0")/../bin/sitefs-testbed
directory=$(mktemp -d)
configuration='' up_flags=()
case $variant in
stages) configuration='log = {level = "debug", format = "json"}' ;;
disable_*) configuration="feed.$variant = true" ;;
no-sequencer) up_flags=(--no-sequencer) ;;
esac

"$testbed" up --dir "$directory/cluster" --profile "$profile" "${up_flags[@]}" \
	--gateway-config "$configuration" --sequencer-config "$configuration" >"$directory/up.log" 2>&1 &
cluster_pid=$!
trap 'kill $cluster_pid; wait; rm -rf "$directory"' EXIT
until [ -f "$directory/cluster/cluster.json" ]; do
	kill -0 $cluster_pid || { cat "$directory/up.log"; exit 1; }
	sleep 0.2
done

description=$directory/cluster/cluster.json node=${variant#*:}
if [ -n "${STORE_FAULTS:-}" ]; then
	jq -r '.store_addresses[] | "http://\(.)/_testbed/faults"' "$description" | xargs curl -sSf -d "$STORE_FAULTS" >/dev/null || exit 1
fi
if [[ $node == site* ]]; then
	jq --arg node "$node" '.sites |= map(select(.name == $node))' "$description" >"$directory/faulty.json"
	jq --arg node "$node" '.sites |= map(select(.name != $node))' "$description" >"$directory/others.json"
	description=$directory/others.json
	"$testbed" load --cluster "$directory/faulty.json" --duration 10m >/dev/null 2>&1 &
	cluster_pid+=" $!"
fi

# resolve_node prints the name of the node that has the role $1 now, or $1 if that is a name.
resolve_node() {
	case $1 in
	active-sequencer) sed -n 's/.*using a sequencer.*sequencer=/sequencer/p' "$directory/cluster/site01/log" | tail -n 1 ;;
	store-leader)
		jq -r '.store_addresses[] | "http://\(.)/_testbed/health"' "$description" | xargs curl -s |
			jq -rs '"store\(1 + (map(.is_leader) | index(true)))"'
		;;
	*) echo "$1" ;;
	esac
}

"$testbed" load --cluster "$description" "$@" >"$directory/report" 2>"$directory/load.log" &
load_pid=$!
if [[ $variant == *:* ]]; then
	until grep -q measuring "$directory/load.log" || ! kill -0 $load_pid; do sleep 0.1; done
	sleep 5
	"$testbed" fault --dir "$directory/cluster" "${variant%:*}" "$(resolve_node "$node")" || exit 1
fi
wait $load_pid
status=$?
awk -v label="$profile $variant" -v status=$status '
	function format_row() { return sprintf("%.0f/%.0f/%.0f", $(NF-3), $(NF-1), $NF) }
	/^save to open warm small/ { warm = format_row() }
	/^save to open cold small/ { cold = format_row() }
	/^start to open warm small/ { start = format_row() }
	/^from farthest site small/ { from_farthest = format_row() }
	/^to farthest site small/ { to_farthest = format_row() }
	/^acknowledgement small/ { acknowledgement = format_row() }
	/^Store requests/ { puts = $(NF-1) }
	/^Links per save/ { link = sprintf("%.0f/%.0f", $4, $7); use = $(NF-3) "/" $(NF-1) }
	END { print label, "warm", warm, "cold", cold, "start", start, "from-farthest", from_farthest, "to-farthest", to_farthest, "ack", acknowledgement, "puts", puts, "KiB", link, "link", use, status ? "FAILED" : "ok" }
' "$directory/report"
[ $status = 0 ] || tail -n 2 "$directory/report"
[ "$variant" != stages ] || "$testbed" stages --dir "$directory/cluster" --last 15s
exit $status
