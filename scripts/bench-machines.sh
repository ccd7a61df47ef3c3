#!/usr/bin/env bash
# Runs one phase of the bad-day benchmark on one machine of a cluster.
set -euo pipefail

print_usage() {
	cat >&2 <<'END'
usage: bench-machines.sh PHASE [--OPTION VALUE]... [-- EXTRA_ARGUMENT...]

Every phase takes --build DIRECTORY (with bellstore and bellbench), --data DIRECTORY, --output DIRECTORY,
--key FILE, --masters ADDR,... and --security tls|cleartext. Each build has its own subdirectory of --data.

On a node, with --address HOST:PORT:
  init             on one master, before its first start: print the cluster ID
  master, server   --cluster-id ID [--listen HOST:PORT] start the node with the extra arguments
  page-cache       --mib N leaves N MiB of the machine's available memory; --mib all lifts that and reads the shards
  fault            --run NAME --start-at UNIX_SECONDS --signal KILL|STOP|none [--fault-offset 20]
  sample           --run NAME --start-at UNIX_SECONDS --interface NAME [--duration 60] [--fault-offset 20], with TLS
                   record the server's time for 'machine-time-split.py report'; the extra argument --profile adds profiles
  restore          resume or restart the server
  stop             kill the node
On each driver, with --index I --count N --photos TOTAL [--photo-bytes N]; the extra arguments go to 'bellbench run':
  load
  peak             --run NAME --start-at UNIX_SECONDS [--duration 60] [--popularity uniform] [--concurrency 64]
  bad-day          --run NAME --start-at UNIX_SECONDS --rate TOTAL [--duration 60] [--popularity uniform] [--fault-offset 20]
                   [--upload-weight 6.7] [--delete-weight 0.7], beside a read weight of 100
  audit            --run NAME
On one driver:
  seal             seal every volume, then settle
  settle           balance the shards, and wait until the cluster is healthy
On a machine with every --output directory below its own --output:
  check            --run NAME: check the promises, and print the p99 of each 10 s

Copy the builds and one cluster key everywhere, and start each step on all its machines together:

  run_phase() { scripts/bench-machines.sh "$1" --build bin --data /data --output /results --key key --masters "$MASTERS" "${@:2}"; }
  node="--address $HOST:9300 --cluster-id $ID" driver="--index $i --count 10 --photos 100000"

  run_phase init --address $HOST:9300                                             # one master; it prints the ID
  run_phase master $node -- --volume-size 512MiB --repair-delay 5s                # masters
  run_phase server $node -- --rack "$RACK" --reconstruction-cache-size 6MB        # servers
  run_phase load $driver                                                          # drivers
  run_phase seal                                                                  # one driver
  run_phase page-cache $node --mib all                                            # servers; --mib 450 for cold disks
  run_phase peak $driver --run peak --start-at $T --duration 10                   # drivers; add their reads_per_s
  run_phase fault $node --run first --start-at $T --signal KILL                   # victims; the others pass --signal none,
  run_phase bad-day $driver --run first --start-at $T --rate 3100 --duration 120  # and the drivers run this meanwhile
  run_phase restore $node                                                         # servers
  run_phase settle                                                                # one driver
  run_phase audit $driver --run first                                             # drivers
  run_phase check --run first                                                     # one machine, with a copy of every /results

Before another run, wait until every server and driver has exited.
END
	exit 2
}

fail() {
	echo "bench-machines.sh: $*" >&2
	exit 1
}

declare -A options=([security]=tls [duration]=60 [popularity]=uniform [concurrency]=64 [fault-offset]=20 [upload-weight]=6.7 [delete-weight]=0.7)
option_pattern='^--(build|data|output|key|masters|cluster-id|security|address|listen|mib|run|start-at|signal|fault-offset|index|count|photos|duration|popularity|concurrency|rate|upload-weight|delete-weight|interface|photo-bytes)$'
(($# > 0)) || print_usage
phase=$1
shift
while (($# > 0)) && [[ $1 != -- ]]; do
	[[ $# -ge 2 && $1 =~ $option_pattern ]] || print_usage
	options[${1#--}]=$2
	shift 2
done
extra_arguments=("${@:2}")

require_options() {
	for name; do [[ -n ${options[$name]:-} ]] || fail "phase $phase needs --$name"; done
}

require_options build output
build=$(realpath "${options[build]}") output=$(realpath -m "${options[output]}")

prepare_state() {
	require_options data key masters
	state=$(realpath -m "${options[data]}/$(basename "$build")")
	mkdir -p "$state" "$output"
	key=$(realpath "${options[key]}") security_arguments=()
	case ${options[security]} in
	cleartext) security_arguments=(--insecure-cleartext) ;;
	tls) ;;
	*) fail "--security is ${options[security]}, expected tls or cleartext" ;;
	esac
}

prepare_node() {
	prepare_state
	require_options address
	node_name=${options[address]//:/-}
	node_path=$state/$node_name
}

# Compares the command line, because the recorded ID may have been reused.
is_running() { [[ -f $node_path.pid ]] && cmp -s "$node_path.argv" <(cat "/proc/$(<"$node_path.pid")/cmdline" 2>/dev/null); }

send_signal() { kill "-$1" "$(<"$node_path.pid")"; }

start_process() {
	local argv
	mapfile -d '' argv <"$node_path.argv"
	nohup "${argv[@]}" >>"$output/$(basename "$build").$node_name.log" 2>&1 </dev/null &
	echo $! >"$node_path.pid"
	sleep 1
	is_running || fail "$node_name has exited: $(tail -n 3 "$output/$(basename "$build").$node_name.log")"
}

start_node() {
	! is_running || fail "$node_name is already running"
	printf '%s\0' "$build/bellstore" "$phase" --dir "$node_path" --listen "${options[listen]:-${options[address]}}" --advertise "${options[address]}" \
		--key-file "$key" "$1" "${options[masters]}" ${options[cluster-id]:+"--cluster-id=${options[cluster-id]}"} "${security_arguments[@]}" "${extra_arguments[@]}" >"$node_path.argv"
	start_process
}

# A file in a tmpfs takes the memory that the page cache must not use.
limit_page_cache() {
	local ballast=${options[data]}/ballast available_mib
	if mountpoint -q "$ballast"; then umount "$ballast"; fi
	if [[ ${options[mib]} == all ]]; then
		find "$node_path" -name '*.shard' -exec cat {} + >/dev/null
		return
	fi
	sync
	available_mib=$(awk '/^MemAvailable:/ {print int($2 / 1024)}' /proc/meminfo)
	((options[mib] > 0 && options[mib] < available_mib)) || fail "--mib is ${options[mib]}, expected 1 to the available $available_mib"
	mkdir -p "$ballast"
	mount -t tmpfs -o size=100% ballast "$ballast"
	fallocate -l $((available_mib - options[mib]))MiB "$ballast/file"
}

apply_fault() {
	local log=$output/${options[run]}.$node_name.faults files delay
	[[ ${options[signal]} =~ ^(KILL|STOP|none)$ ]] || fail "--signal is ${options[signal]}, expected KILL, STOP or none"
	is_running || fail "$node_name is not running"
	files=$(find "$node_path" -mindepth 2 -maxdepth 2 -type f -printf '"%P",')
	echo "{\"server\": \"$node_name\", \"files\": [${files%,}]}" >"$log"
	[[ ${options[signal]} != none ]] || return 0
	delay=$(awk "BEGIN {printf \"%.3f\", ${options[start-at]} + ${options[fault-offset]} - $(date +%s.%N)}")
	[[ $delay != -* ]] || fail "the time of the fault passed ${delay#-} s ago"
	sleep "$delay"
	echo "{\"server\": \"$node_name\", \"down_s\": $(date +%s.%N)}" >>"$log"
	send_signal "${options[signal]}"
}

create_admin_token() { "$build/bellstore" token --key-file "$key" --scope admin; }

sample_server() {
	"$build/bellstore" ca --key-file "$key" >"$node_path.crt"
	BELLSTORE_TOKEN=$(create_admin_token) "$(dirname "$0")/machine-time-split.py" sample --pid "$(<"$node_path.pid")" --address "${options[address]}" \
		--dir "$node_path" --interface "${options[interface]}" --tls-ca "$node_path.crt" --output-prefix "$output/${options[run]}.$node_name" \
		--fault-time $((options[start-at] + options[fault-offset])) --end-time $((options[start-at] + options[duration])) "${extra_arguments[@]}"
}

restore_server() {
	if is_running; then
		grep VmHWM "/proc/$(<"$node_path.pid")/status"
		send_signal CONT
	else
		start_process
	fi
}

run_bellstore() { "$build/bellstore" "$@" --endpoints "${options[masters]}" --key-file "$key" "${security_arguments[@]}"; }

settle_cluster() {
	local deadline=$((SECONDS + 300))
	until run_bellstore status >/dev/null; do
		((SECONDS < deadline)) || fail "the cluster is not healthy after 300 s"
		sleep 1
	done
	run_bellstore rebalance --wait
}

# run_bellbench PHASE TRAFFIC_FIELDS FAULTS [ARGUMENT...] writes the report to a file, and prints its end.
run_bellbench() {
	prepare_state
	require_options index count photos
	local driver=$state/driver-${options[index]} prefix=$output/${options[run]:-dataset}.${options[index]} status=0 sizes=
	[[ -z ${options[photo-bytes]:-} ]] || sizes=", \"sizes\": [{\"weight\": 1, \"min_bytes\": ${options[photo-bytes]}, \"max_bytes\": ${options[photo-bytes]}}]"
	cat >"$driver.json" <<END
{"seed": 1, "dataset": {"image_count": ${options[photos]}$sizes}, "faults": [$3], "expect": {"allow_unfinished_jobs": true},
 "traffic": {"duration_s": ${options[duration]}, "readers": 1000, "popularity": {"kind": "${options[popularity]}"}, $2}}
END
	BELLSTORE_TOKEN=$(create_admin_token) "$build/bellbench" run "$driver.json" --phases "$1" \
		--endpoints "${options[masters]}" --driver-index "${options[index]}" --driver-count "${options[count]}" --dataset "$driver.dataset" \
		--history "$prefix.$1" "${security_arguments[@]}" "${@:4}" "${extra_arguments[@]}" >"$prefix.$1.txt" 2>&1 || status=$?
	grep -E '^(worst window|all reads|reads_per_s|at .* (move_pieces|await_repair) .|PASS|bellbench:)' "$prefix.$1.txt"
	return $status
}

check_run() {
	local histories fault_logs
	mapfile -t histories < <(find "$output" -name "${options[run]}.*.traffic" -o -name "${options[run]}.*.audit")
	mapfile -t fault_logs < <(find "$output" -name "${options[run]}.*.faults" -printf '--fault-log=%p\n')
	"$build/bellbench" check "${histories[@]}" "${fault_logs[@]}" --clock-skew 50ms "${extra_arguments[@]}"
}

only_reads='"read_weight": 1, "closed_loop_concurrency"'
case $phase in
init) prepare_node; "$build/bellstore" master init --dir "$node_path" ;;
master) prepare_node; start_node --peers ;;
server) prepare_node; start_node --masters ;;
page-cache) prepare_node; require_options mib; limit_page_cache ;;
fault) prepare_node; require_options run start-at signal; apply_fault ;;
sample) prepare_node; require_options run start-at interface; sample_server ;;
restore) prepare_node; restore_server ;;
stop) prepare_node; if is_running; then send_signal KILL; fi ;;
seal) prepare_state; run_bellstore seal --all --wait; settle_cluster ;;
settle) prepare_state; settle_cluster ;;
load) run_bellbench load "$only_reads: 1" "" --concurrency 16 ;;
audit) require_options run; run_bellbench audit "$only_reads: 1" "" --concurrency 32 ;;
peak)
	require_options run start-at count
	run_bellbench traffic "$only_reads: $((options[concurrency] * options[count]))" "" \
		--start-at "${options[start-at]}" --warm-up --concurrency "${options[concurrency]}"
	;;
bad-day)
	require_options run start-at rate
	offset="\"at_s\": ${options[fault-offset]}"
	run_bellbench traffic "\"rate_per_s\": ${options[rate]}, \"read_weight\": 100, \"upload_weight\": ${options[upload-weight]}, \"delete_weight\": ${options[delete-weight]}" \
		"{$offset, \"action\": \"move_pieces\", \"fraction\": 0.05}, {$offset, \"action\": \"await_repair\"}" \
		--start-at "${options[start-at]}" --warm-up --concurrency 4
	;;
check) require_options run; check_run ;;
*) print_usage ;;
esac
