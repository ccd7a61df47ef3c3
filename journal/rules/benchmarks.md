# Rules of bellbench

The detailed rules and constants as of commit f386137, which the manual leaves out. The code has the current ones.

## Run a workload

`bellbench run` starts a cluster and runs four phases: `load` uploads the dataset, `seal` encodes it, `traffic`
runs the operations and faults and then restarts every stopped node, and `audit` reads every acknowledged upload
and delete.

| File in `workloads/` | Scenario | Photos |
| --- | --- | --- |
| `smoke.json` | One kill and a few moves in 6 s | 0.1 GB |
| `bad-day.json` | 2 of 30 servers killed while 5% of the shards move | 7.5 GB, growing to 12 |
| `bad-day-paused.json` | The same with unresponsive servers | 7.5 GB, growing to 12 |
| `viral-photo.json` | One photo gets 90% of the reads; its server is paused, then killed | 0.9 GB |
| `all-paused.json` | All servers are paused and resumed three times, so the client has a backlog | 0.8 GB |
| `random-faults.json` | Every fault action, on servers drawn from the seed | 0.8 GB, growing to 1.6 |
| `peak/` | Closed-loop reads of 300 KB and 20 KB, with and without TLS | 0.6 to 3 GB |
| `barrier-300.json` | The bad day on 300 servers, for 32 cores | 6 GB |
| `independent-clients.json` | 200 clients with TLS and their own connections, each of which reads from a server every 2 minutes | 0.3 GB |
| `interference/` | Reads beside one kind of other work each: a job, deletes, an outage, stalled clients, overload | 0.3 to 1.4 GB |
| `bad-day/` | The bad day with repair and caches of 1%: killed and paused servers, uniform and Zipf reads | 3 GB, growing to 6 |
| `cold-bad-day/` | The same in cold mode | 3 GB, growing to 6 |

Allow 4 times the photos' size in disk space.

### Workload fields

An unknown field or an invalid value is an error.

| Field | Default | Meaning |
| --- | --- | --- |
| `name`, `seed` | | The seed determines the contents, the random draws of the operations and the selected servers |
| `cluster.servers`, `racks`, `volume_mib` | 16, 4, 256 | Size of the local cluster, which has 3 masters |
| `cluster.tls` | `false` | Gives the cluster a key, and the clients an admin token |
| `cluster.repair_delay_s` | the master's | Grace period before a repair |
| `cluster.cache_fraction` | the servers' size | Share of the dataset that all reconstruction caches hold together |
| `cluster.cores` | shared | Pins the nodes to this many cores, and the driver to the others |
| `cluster.page_cache_mib`, `disk_reads_per_s` | unlimited | Limits of each server in cold mode |
| `dataset.image_count` | required | Photos uploaded before the traffic |
| `dataset.sizes` | 50 KB to 2 MB, mean 298 KB | List of `{weight, min_bytes, max_bytes}`; sizes are uniform within a range |
| `preparation.upload_count`, `delete_count` | 0 | Writes between the seal and the traffic, which give a seal or a compaction its work |
| `traffic.duration_s` | required | |
| `traffic.min_duration_s` | | Ends the traffic before `duration_s`, once this time has passed and every job has ended |
| `traffic.load_fraction_of_healthy_peak` | | Open loop at this share of the closed-loop read rate, which is measured first for 3 s, after `traffic.warm_up_s` (default 1) |
| `traffic.rate_per_s` | | Open loop at a fixed number of operations per second |
| `traffic.closed_loop_concurrency` | | Closed loop. Set exactly one of these three fields |
| `traffic.readers` | 1 | Logical Go clients. Each has its own map cache; they share connections |
| `traffic.independent_readers` | `false` | Gives each its own connections, as a separate process has |
| `traffic.interface` | `client` | `client`, or `http` to a random server, with failover after a connection error or 450 ms without a response |
| `traffic.one_server` | `false` | Send all HTTP requests to the first server |
| `traffic.read_weight`, `upload_weight`, `delete_weight` | 0 | Mix of operations. A read of the photo follows each acknowledged write |
| `traffic.range_read_fraction` | 0 | Share of reads that ask for a random range, always over HTTP |
| `traffic.popularity.kind` | `uniform` | `uniform`; `zipf` over the dataset; `recency`, Zipf from the newest photo; `hotspot` |
| `traffic.popularity.exponent` | 0.99 | For `zipf` and `recency` |
| `traffic.popularity.hot_keys`, `hot_share` | 0 | For `hotspot`: `hot_share` of the reads go to `hot_keys` photos, which are never deleted |
| `faults` | none | List of `{at_s, action, select, count, fraction}`, applied one at a time |
| `background` | none | List of streams |
| `expect.max_total_photo_bytes`, `max_deleted_fraction` | unlimited, 0.3 | Budgets, released evenly over the run. A write beyond its budget becomes a read |
| `expect.window_s`, `max_window_read_p99_ms` | 10, unlimited | Limit on the read p99 of the worst window |
| `expect.max_relocation_read_ms` | 2000 | Time limit of `slow_reads` below |
| `expect.allow_overload` | `false` | Failed and slow reads are reported, but do not fail the run |
| `expect.allow_unfinished_jobs` | `false` | Stop waiting for the jobs at the end of the traffic, and report them as unfinished |

| `action` | Effect |
| --- | --- |
| `kill`, `pause`, `resume` | SIGKILL, SIGSTOP, SIGCONT |
| `restart`, `restart_new_address` | Starts the server, after killing it if it runs |
| `swap_addresses` | Restarts each selected server on the address of the next |
| `wipe_disk` | Restarts the server with an empty directory |
| `snapshot_disk`, `restore_disk` | Copies the directory while the server is paused; restarts the server with that copy |
| `corrupt_piece` | Flips a byte in every 32 KiB of one shard of the server. With `holders_of_hottest`, it is a shard of that volume |
| `move_pieces` | A job: `rebalance` with `fraction` |
| `seal`, `compact`, `scrub` | A job: that command for all volumes |
| `await_repair` | A job that changes nothing: it ends when, after a failure, every sealed volume has 14 shards again |
| `kill_master`, `restart_master` | Applies to every master |

| `select` | Servers | Default `count` |
| --- | --- | --- |
| `random` (default) | Any | 1; 2 for `swap_addresses` |
| `rack` | Those of one random rack | all |
| `holders_of_hottest` | Members of the most popular photo's volume, the holder of its shard first | 1; 2 for `swap_addresses` |
| `previous` (default for `resume` and `restore_disk`) | Those of the last server fault | all |

The first three prefer servers that are up.

### Background streams

A stream repeats one `operation` from `at_s` for `duration_s` (default: to the end), and counts as a job. It takes `interface`
(default: the traffic's), `one_server`, and one of the three load fields. Its `load_fraction_of_healthy_peak` includes the traffic's rate.
A stream's answers are checked and its photos are audited, but its failures and latency break no promise.

| `operation` | Effect |
| --- | --- |
| `read` | Reads the stream's own `dataset`, or that of the traffic |
| `upload`, `delete` | Adds to its `dataset`; deletes it and then ends |
| `read_unknown_volume` | Reads invented IDs. 404 and 503 count as success |
| `stalled_read`, `stalled_upload` | Requests a photo over HTTP, or sends half of one, and holds the connection without further I/O |

### Cold mode

During the traffic phase, each server's page cache is trimmed to `page_cache_mib` ten times a second, and its device reads are capped
at `disk_reads_per_s`. Writes are not capped. bellbench creates the cgroups below its own, and removes them afterwards. It needs root,
the cgroup v1 controllers `memory` and `blkio`, and `--dir` on a block device.

### Checks

| Key in `promises` | Counts the reads that |
| --- | --- |
| `lost_uploads` | found no photo although no delete was invoked, or still failed in the audit after 30 s of retries |
| `failed_reads` | failed, or took over 10 s, while the volume was within its tolerance |
| `wrong_reads` | succeeded with another length or content |
| `returned_deletes` | returned a photo although they started after its delete was acknowledged |
| `slow_reads` | succeeded more than 2 s after their start, and after the volume's last move or address change |

A volume is beyond its tolerance while faults make more than 4 of its shards unreachable or corrupt; before
sealing, more than 4 of its members or all 3 replicas. bellbench derives this from its own fault log and from
directory listings every 0.5 s, and never asks the master. A server is down from the fault until `/readyz`
succeeds. A file that the store removes by itself excuses nothing, and neither does overload.

### Figures

Latency runs from the scheduled start of an operation, and is accurate to 1%. A failed read is infinitely slow
(`"+Inf"` in JSON). Reads of deleted photos, and failed reads beyond the tolerance, are left out of the
percentiles. `worst_window` slides in steps of one second. The JSON report also has each second.

| Figure | Meaning |
| --- | --- |
| `reads_per_s` | Exact reads that ended within the traffic interval and the time limit |
| `server_cpu_us_per_read`, `driver_cpu_us_per_read` | All CPU time of the nodes, or of bellbench and its Go clients, divided by the successful reads |
| `mean_start_delay_us` | Time from scheduled to actual start. It is part of the latency; a high value means that the driver lacks CPU |
| `shard_bytes_per_byte_served` | `bellstore_shard_read_bytes_total` divided by the bytes that reads returned |
| `reconstructions`, `master_lookups` | Increase of the nodes' counters |
| `slow_reads` | Exact reads over the time limit, with no allowance for relocations |
| `healthy_p99_ms`, `disturbed_p99_ms` | p99 before the first fault or job; from then until the last job ends |
| `disturbed_reads_per_s` | Goodput in that interval, `read` streams included |
| `recovery_s` | Time from its end to the first second with no failed read and at most twice the healthy p99 |
| `peak_server_mib` | Highest resident size of any server that is running at the end of the traffic |
| `device_reads_per_read` | In cold mode: all device reads of the servers, those of jobs included, divided by the successful reads |

A job that the cluster cannot finish fails the run. Each job has a duration and a rate. A stream's rate counts the successes, for reads those within 2 s. For the other jobs it is the
MB/s of all new shard files, so concurrent jobs count each other's. The duration of `await_repair` is the time to full redundancy;
its rate leaves out the failure detection and the repair delay.

## Compare two builds

A build is a directory with `bellstore` and `bellbench`. `bellbench suite` runs each workload on each build in turn, on a new cluster and
through that build's own client, and prints one line per run. The first run of a workload sets the rate of all others, unless `--rate` does.
It fails if any build gives a wrong answer, or if the last build misses a limit. `--plot FILE` draws the p99 of each second.

```sh
scripts/build-reference.sh /tmp/reference    # commit b3288a9, with this checkout's bellbench around its client
taskset -c 0-7 bin/bellbench suite workloads/bad-day/*.json --build /tmp/reference --build bin --repeats 3
taskset -c 0-7 bin/bellbench suite workloads/bad-day/killed-uniform.json --build /tmp/reference --build bin --capacity-steps 5
```

`--capacity-steps` searches for the *bad-day capacity*: the highest rate at which no read fails and the worst window's p99 is under 250 ms.
The rate changes by a factor of 1.5 until one run has passed and one has failed, and is then bisected.

## Drive an existing cluster

With `--endpoints`, and an admin token in `--token` or `BELLSTORE_TOKEN`, bellbench starts no cluster. The `seal`
phase seals every writable volume of that cluster, and the uploaded photos stay there. The only possible actions are
the jobs, and there are no streams. With a token, all traffic uses TLS, unless bellbench and the nodes have `--insecure-cleartext`.

Several drivers share one workload file. The dataset, rate, concurrency, readers and byte budget are divided
among them. Each driver deletes and audits only the photos that it uploaded. Driver 0 applies the faults and
scrapes the metrics. On driver `$i` of 100:

```sh
common="workload.json --endpoints $ENDPOINTS --driver-index $i --driver-count 100 --dataset $i.dataset"
bellbench run $common --phases load
bellbench run workload.json --endpoints $ENDPOINTS --phases seal        # once, after every load
bellbench run $common --phases traffic --start-at $UNIX_SECONDS --history $i.traffic
bellbench run $common --phases audit --history $i.audit                 # after the faults have ended
```

With `--warm-up`, a driver reads at `--concurrency` until `--start-at`. Those reads are checked but not measured.

A dataset file holds photo IDs, so keep it private. Each phase updates it, so `traffic` can run again, and `load`
continues after the highest saved photo. A driver reads only its own photos unless `--other-datasets` names the
files of other drivers.

Collect the histories on one machine, and check them together:

```sh
bellbench check *.traffic *.audit --workload workload.json --clock-skew 50ms --fault-log faults.json
```

The optional fault log is a sequence of JSON objects that give outages in Unix seconds, and the files on each
server. Without it, every failed or slow read is a violation.

```json
{"server": "storage-07", "files": ["shards/0a1b2c3d-00c0ffee00c0ffee-03-1122334455667788.shard", "journals/0a1b2c3d.journal"]}
{"server": "storage-07", "down_s": 1800000020.5, "up_s": 1800000075, "new_address": false}
```

A history file is a gzip stream of the line `bellbench history 1` and the CBOR form of `history.History`. Its
reads are sorted by start and stored as four columns of unsigned varints: start deltas and latencies in
microseconds, photo indexes, and outcomes. It takes under 5 bytes per open-loop read, and holds no photo ID.

### The bad day on real machines

`scripts/bench-machines.sh` runs one phase on one machine, for either build. Without arguments it lists its options.
Copy the builds and one key from `bellstore keygen` to every machine, and start each step on all its machines together.

```sh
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
```

Each driver reads its own photos, so Zipf reads have one most popular photo per driver. `page-cache` fills a tmpfs, so the memory
that it leaves must also hold the growth of the server's heap. Before you restore a saved cluster for another run, wait until every
server and driver has exited. Otherwise their writes reach the next run, whose check then reports them as lost.

## Compare with SeaweedFS

`bellbench compare` runs the systems in turn, each `--repeats` times on a new cluster: by default 30 servers and
8 GB of photos with a mean of 300 KB, read from the page cache. It needs 45 GB of disk. Servers and driver share
the cores that bellbench may use, so limit them with `taskset -c 0-11 bellbench compare ...`.

Each read measure starts with 8 to 30 rounds of unmeasured reads, each of `--duration`, until the rate has stopped rising.
It prints every run and the ratios of the medians. Each read measure runs with uniform and with Zipf popularity,
and its ratio is the less favorable of the two. In `ratios`, a value above 1 means that bellstore is better.

| Measure | What is compared |
| --- | --- |
| `upload_cpu` | CPU of servers and driver per upload, with 3 replicas |
| `replicated_reads` | Closed-loop reads/s before sealing |
| `seal` | Photo bytes per second, from the command until the replicas are dropped |
| `healthy_reads` | Closed-loop reads/s of sealed volumes, through the Go client |
| `http_reads` | The same through plain HTTP to any server. |
| `gateway_reads` | The same through one `bellstore gateway`, which shares the cores and counts as server CPU |
| `degraded_reads` | Closed-loop reads/s with 1 server in 15 killed and no repair |
| `repair` | Rebuilt shard bytes per second, from the first rebuild until every sealed volume has 14 shards. Failure detection and the repair delay are excluded |
| `bad_day_p99` | Read p99 in the worst 10 s, at half of the peer's healthy peak with uploads and deletes, while 1 server in 15 is killed, 5% of the shards move and the lost shards are rebuilt |

`self_ratios` need no peer. The latency rows run at half of bellstore's own peak, and are divided by `healthy_p99`.
The default, `--measures peer`, runs the table above in about 25 minutes. `--measures peer,self` adds the first three rows below.

| Measure | Ratio | Better |
| --- | --- | --- |
| `bad_day_killed`, `bad_day_paused` | Bad-day p99 to healthy p99 | lower |
| `seal_p99`, `repair_p99`, `scrub_p99` | p99 while the task runs to healthy p99; the figures include the task's throughput | lower |
| `overload` | Reads/s answered within 2 s when offered twice the peak, to the peak | higher |
| `degraded_reads` | `shard_bytes`: shard bytes read per byte served | lower |
| `upload_cpu` | `uploads_to_disk_limit`: uploads/s to the rate at which one stream of synced 1 MiB appends per server writes the same bytes | higher |
| `healthy_reads` with `--nginx PATH` | `server_cpu_to_nginx`: server CPU per read to that of nginx with sendfile | lower |

With 1 server in 15 down, half of the healthy peak is 80% or more of the capacity. `repair_p99` and both bad days therefore
fail reads if the cores become slower or busier after the peak is sampled. In `overload`, the excess reads cost the driver CPU on the servers' cores.

SeaweedFS runs with `GOGC=800 GOMAXPROCS=2`, `fsync=true`, `ec.balance` after encoding, cached lookups, one volume
per server, and at most 3 GiB per process. bellstore runs on its defaults, except under faults: there its reconstruction caches hold 1% of
the dataset in total, and its repair delay is 1 s, or a day for `degraded_reads`. bellbench lists the peer's wrong
answers and the commands that fail on its bad day, but only those of bellstore fail the command.

To tune one path, select one system and one measure:

```sh
bin/bellbench compare --bellstore bin/bellstore --measures healthy_reads --popularity uniform \
  --dataset-gb 1 --repeats 1 --cpu-profile driver.pprof
```

`--server-arg` and `--master-arg` pass flags to the nodes. `bad_day_p99` without the peer needs `--bad-day-rate`.

## Jobs on slow links

As root, `scripts/bench-slow-links.sh BINARY_DIRECTORY seal` starts 30 servers in network namespaces with links of 88 MB/s, and
prints the read p99 of each second while jobs run. The other scenarios are `bad-day`, `urgent-repair` and `scrub`.
