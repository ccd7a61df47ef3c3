#!/usr/bin/env bash
# Measures the read p99 of each second on 30 servers with links of 88 MB/s, while background jobs run
# from second 5 on. Each server has its own network namespace. Needs root, iproute2, jq and 7 GB in $TMPDIR.
set -euo pipefail

if [[ $# != 2 || ! $2 =~ ^(bad-day|urgent-repair|seal|scrub)$ ]]; then
	echo "usage: $0 BINARY_DIRECTORY bad-day|urgent-repair|seal|scrub" >&2
	exit 2
fi
bellstore=$1/bellstore bellbench=$1/bellbench scenario=$2
directory=$(mktemp -d) hub=bellstore-$$ master=198.18.0.1:9300
namespaces=() pids=()

remove_cluster() {
	kill -KILL "${pids[@]}" 2>/dev/null || true
	wait
	for namespace in "${namespaces[@]}"; do ip netns delete "$namespace"; done
	rm -rf "$directory"
}
trap remove_cluster EXIT

add_namespace() {
	ip netns add "$1"
	namespaces+=("$1")
	ip -n "$1" link set lo up
}

start_node() {
	ip netns exec "$1" "$bellstore" "${@:2}" --dir "$directory/$1" --key-file "$directory/key" 2>"$directory/$1.log" &
	pids+=($!)
	disown
}

start_server() {
	local namespace=$hub-$1 address=198.18.0.$((10 + $1)) limit=(root tbf rate 704mbit burst 128k latency 1s)
	add_namespace "$namespace"
	ip -n "$hub" link add name "veth$1" mtu 60000 master bridge0 up type veth peer name eth0 mtu 60000 netns "$namespace"
	ip -n "$namespace" address add "$address/24" dev eth0
	ip -n "$namespace" link set eth0 up
	tc -n "$hub" qdisc add dev "veth$1" "${limit[@]}"
	tc -n "$namespace" qdisc add dev eth0 "${limit[@]}"
	GOMAXPROCS=1 start_node "$namespace" server --listen "$address:9300" --masters $master --rack $(($1 % 10)) --reconstruction-cache-size 2MiB
}

run_client() { ip netns exec "$hub" "$@" --endpoints $master; }

run_workload() {
	jq --argjson photo_count "$1" '.dataset.image_count = $photo_count | .faults = [] | del(.traffic.load_fraction_of_healthy_peak)
		| .traffic += {rate_per_s: 1000, readers: 80, duration_s: 25, popularity: {kind: "uniform"}}' \
		"$(dirname "$0")/../workloads/bad-day.json" >"$directory/workload.json"
	run_client "$bellbench" run "$directory/workload.json" --dataset "$directory/dataset" --concurrency 32 --json "${@:2}"
}

"$bellstore" keygen "$directory/key" >/dev/null
BELLSTORE_CLUSTER_ID=$("$bellstore" master init --dir "$directory/$hub")
export BELLSTORE_CLUSTER_ID
BELLSTORE_TOKEN=$("$bellstore" token --key-file "$directory/key" --scope admin)
export BELLSTORE_TOKEN
add_namespace "$hub"
ip -n "$hub" link add name bridge0 mtu 60000 up type bridge
ip -n "$hub" address add "${master%:*}/24" dev bridge0
start_node "$hub" master --listen $master --repair-delay 5s --volume-size 128MiB
for index in {1..30}; do start_server "$index"; done
sleep 5
run_workload 4500 --phases load,seal >/dev/null
run_client "$bellstore" rebalance --wait >/dev/null
run_workload 6000 --phases load >/dev/null

start_time=$(($(date +%s) + 3))
run_workload 6000 --phases traffic --warm-up --start-at $start_time >"$directory/report.json" &
sleep "$(jq -n "$start_time + 5 - now")"
case $scenario in
bad-day)
	kill -KILL "${pids[@]:1:2}"
	run_client "$bellstore" rebalance --fraction 0.05 >/dev/null
	;;
urgent-repair) kill -KILL "${pids[@]:1:4}" ;;
*) run_client "$bellstore" "$scenario" --all >/dev/null ;;
esac
wait
jq -c --arg scenario "$scenario" --slurpfile events <(cat "$directory"/*.log) '{
	$scenario, failed_reads: .traffic.reads.failed_count, p99_ms: [.traffic.seconds[].p99_ms | round? // .],
	job_seconds: $events | map(select(.msg == "job finished")) | group_by(.kind)
		| map({(.[0].kind): (map(.duration) | add / length / 1e8 | round / 10)}) | add
}' "$directory/report.json"
