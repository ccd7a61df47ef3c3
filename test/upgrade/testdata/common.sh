# The part that the generators share. Their first arguments are PROGRAM and ARCHIVE.tar.gz.
set -euo pipefail
program=$(realpath "$1") archive=$(realpath "$2")
working_directory=$(mktemp -d)
cd "$working_directory"

# No test listens on this host, so a node that dials a stored address reaches no other cluster.
host=127.83.0.1

wait_until_healthy() {
	until "$program" status --json 2>/dev/null | jq -e '.health == "healthy" and .volume_counts.accepting_uploads > 0' >/dev/null; do sleep 1; done
}

stop_nodes() { jobs -rp | xargs -r kill; wait; }
trap 'stop_nodes; rm -rf "$working_directory"' EXIT

# Every tenth photo spans several checksum blocks, and is repetitive to keep the archive small.
upload_photos() {
	mkdir "$1"
	for index in $(seq 30); do
		if ((index % 10 == 0)); then seq -f "$1 $index %.0f" 100 | xargs -I{} printf '%500s' {}; else head -c $((index * 13)) /dev/urandom; fi >"$1/$index"
	done
	"$program" put "$1" >"$1.tsv"
}

# Deletes the photos of group $1 whose line number modulo 6 is $2.
delete_photos() { awk -v remainder="$2" 'NR % 6 == remainder { print $1 }' "$1.tsv" | tee -a deleted | xargs "$program" delete; }

# Prints the expected answer for each photo of the given groups.
describe_photos() {
	for group in "$@"; do
		while read -r id path; do
			"$program" locate --json "$id" | jq -c --arg id "$id" --arg group "$group" --arg digest "$(sha256sum <"$path" | cut -c-64)" \
				--argjson is_deleted "$(grep -q "$id" deleted && echo true || echo false)" \
				'{$id, $group, sha256: $digest, $is_deleted, members: [.members[].server]}'
		done <"$group.tsv"
	done
}

# A reserve file is 1 MiB of random bytes, which a start writes again.
write_archive() { tar --create --sort=name --owner=0 --group=0 --numeric-owner --exclude=reserve "$@" | gzip -9 >"$archive"; }
