#!/bin/bash
# Usage: generate.sh PROGRAM ARCHIVE.tar.gz [salvaged]
# Has a released program store a small cluster, and archives the data directories with the expected answers.
# With "salvaged", 6 servers then stop, and the salvage of a program up to f728bdf fences every volume.
source "$(dirname "$0")/common.sh"

base_port=11200 server_count=16
masters=$host:$base_port,$host:$((base_port + 1)),$host:$((base_port + 2))
export BELLSTORE_ENDPOINTS=$masters

get_server_address() { echo "$host:$((base_port + 3 + $1))"; }

# The paths are relative, so that no stored event names the working directory.
start_nodes() {
	for index in 0 1 2; do
		"$program" master --dir "master-0$index" --listen "$host:$((base_port + index))" --peers "$masters" \
			--volume-size 256MiB --garbage-threshold 1 2>>nodes.log &
	done
	for ((index = 0; index < server_count; index++)); do
		"$program" server --dir "$(printf server-%02d $index)" --listen "$(get_server_address $index)" --masters "$masters" \
			--rack "rack-$((index % 4))" 2>>nodes.log &
		server_pids[index]=$!
	done
	wait_until_healthy
}

# A program up to f728bdf has no "master init".
if [[ ${3:-} != salvaged ]]; then
	BELLSTORE_CLUSTER_ID=$("$program" master init --dir master-00)
	export BELLSTORE_CLUSTER_ID
fi

# Moves the shard of a sealed photo to a server that is neither a member nor drained.
move_shard() {
	local placement target
	placement=$("$program" locate --json "$(head -1 sealed.tsv | cut -f1)")
	target=$("$program" status --json | jq -r --argjson placement "$placement" \
		'[.servers[] | select(.draining | not) | .id] - [$placement.members[].server] | first')
	"$program" move $(jq -r '.volume, .shard_index' <<<"$placement") --to "$target" --wait
}

start_nodes
upload_photos compacted
delete_photos compacted 0
"$program" seal --all --wait
delete_photos compacted 1
"$program" compact --all --wait
delete_photos compacted 2
upload_photos sealed
delete_photos sealed 0
"$program" seal --all --wait
delete_photos sealed 2
"$program" drain "$(get_server_address 15)" --wait

# A cold start puts the state so far into a snapshot. The rest is in the Raft log only.
stop_nodes
start_nodes
move_shard
upload_photos writable
delete_photos writable 0

describe_photos compacted sealed writable | jq -s . >photos.json
if [[ ${3:-} == salvaged ]]; then
	kill "${server_pids[@]:0:6}"
	sleep 10 # The leader counts them as down.
	"$program" salvage $("$program" status --json --limit 4096 | jq -r '.volumes[].volume') --output saved --trust-restarted-members
fi
"$program" status --json --limit 4096 >status.json || [[ ${3:-} == salvaged ]]
stop_nodes
write_archive photos.json status.json master-* server-*
