#!/bin/bash
# Usage: generate-sites.sh PROGRAM ARCHIVE.tar.gz
# Has a released program store two attached sites, of which the first has a backup, an added disk and a drained one.
source "$(dirname "$0")/common.sh"

# Servers store the absolute paths of their disks. These stay valid wherever a test extracts the archive.
root=/proc/self/cwd
export STATE_DIRECTORY=$root/state
server_count=14
declare -A ports=([first]=18300 [second]=18400) cluster_ids

select_site() { export BELLSTORE_ENDPOINTS=$host:${ports[$1]} BELLSTORE_CLUSTER_ID=${cluster_ids[$1]}; }

# Starts site $1 with the peer site $2. The other arguments are flags of every node.
start_site() {
	select_site "$1"
	local flags=(--peer-site-endpoints "$host:${ports[$2]}" --peer-site-cluster-id "${cluster_ids[$2]}" "${@:3}")
	"$program" master --dir "$1/master-00" --listen "$BELLSTORE_ENDPOINTS" --peers "$BELLSTORE_ENDPOINTS" \
		--volume-size 256MiB --garbage-threshold 1 "${flags[@]}" 2>>nodes.log &
	for ((index = 0; index < server_count; index++)); do
		"$program" server --dir "$(printf "$root/$1/server-%02d" $index)" --listen "$host:$((ports[$1] + 1 + index))" \
			--masters "$BELLSTORE_ENDPOINTS" --rack "rack-$((index % 4))" "${flags[@]}" 2>>nodes.log &
	done
}

# Runs the disk command $1 on the server of the first site with index $2, for the directory $3.
change_disk() { "$program" disk "$1" "$host:$((ports[first] + 1 + $2))" "$root/first/$3" --wait; }

mkdir state first second first/added-00 first/added-01
for site in first second; do cluster_ids[$site]=$("$program" master init --dir $site/master-00); done
start_site first second --backup-url "file://$root/backup"
start_site second first
wait_until_healthy
select_site first
until "$program" backup --initialize --wait; do sleep 1; done
"$program" site attach --wait
wait_until_healthy
change_disk add 0 added-00
change_disk add 1 added-01

for site in first second; do
	select_site $site
	upload_photos $site-sealed
	delete_photos $site-sealed 0
	"$program" seal --all --wait
	delete_photos $site-sealed 1
	"$program" compact --all --wait
	delete_photos $site-sealed 2
done
select_site first
# All files of server 1 are then on a disk that its command line does not name.
change_disk drain 1 server-01
for site in first second; do
	select_site $site
	upload_photos $site-writable
	delete_photos $site-writable 0
done

for site in second first; do
	select_site $site
	"$program" site attach --wait
	until "$program" status --json | jq -e '.health == "healthy" and .volume_counts.sealing == 0' >/dev/null; do sleep 1; done
	describe_photos {first,second}-{sealed,writable} | jq -s . >$site/photos.json
done
"$program" backup --wait
for index in 0 1; do "$program" disk list --json "$host:$((ports[first] + 1 + index))" >first/disks-0$index.json; done
stop_nodes
write_archive first second backup state
