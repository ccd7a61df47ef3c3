# Earlier measurements of scale

These figures were on the manual's scaling page until that became a [sizing page](../docs/scaling.md). They predate commit b3288a9, and "present" in them means f728bdf.
The benchmarks still run.

## Measured on one machine

Each figure is one run on a 32-core AMD EPYC virtual machine, over loopback, with all files in memory
(`TMPDIR=/dev/shm`). All predate commit b3288a9, and so the present admission, attempt planner and pacing. Runs marked *shared* had 14 cores of a busy machine. Run a named benchmark with:

```
go test ./test/scale -run '^$' -benchtime 1x -bench NAME
```

### Server processes

`bellbench run workloads/bad-day-300.json --bellstore PATH` offers 6,000 operations/s on 100,000 photos of
20 KB, kills 20 of 300 servers and moves 5% of the shards.

| Failed reads | Healthy p99 | Worst 10 s p99 | Slowest read | Master lookups | Shard bytes per byte served |
| --- | --- | --- | --- | --- | --- |
| 0 of 239,552 | 5.5 ms | 41 ms | 190 ms | 0 | 1.03 |

Reads of a volume that lost more than 4 members get an explicit error and are not counted.

`workloads/bad-day-1000.json` offers the same traffic to 1,000 processes and kills 67. The 32 cores are 47 to 82% busy.

| CPU time taken by the hypervisor | Failed reads | Healthy p99 | p99 in the 10 s after the fault | Slowest read |
| --- | --- | --- | --- | --- |
| Under 1% | 0 of 239,293 | 45 ms | 157 ms | 479 ms |
| 0 to 18% | 0 of 239,549 | 315 ms | 92 ms | 664 ms |

Idle, each of 1,000 servers takes 30 MB (34 MB at most) and 0.93% of a core, and the cluster starts in 7.7 s (`IdleCluster`).

### Masters

`Masters` runs 3 real masters. Lightweight servers send real heartbeats, follow the map and obey orders over
TCP, but store no data, and they share the decoding of each map delta.
The ranges cover three runs. All four runs shared the machine, starting 12 s apart.

| | 300 servers, 30,000 volumes | 1,000 servers, 100,000 volumes |
| --- | --- | --- |
| Cold start, until the leader reports health | 2.2 s | 5.1 to 6.5 s |
| Cold start, until every server has the map | 2.2 s at 1.4 cores | 9.7 to 10.4 s at 1.2 to 1.6 cores |
| Rebuilding empty masters from the servers | 5.1 s at 0.7 cores | 9.6 to 10.2 s at 1.6 to 1.7 cores |
| Leader killed, until a new writable volume reaches its primary | 2.0 s | 4.0 to 4.1 s |
| From a commit to a server's map, p99 | 148 ms | 430 to 441 ms |
| Idle leader | 0.06 cores | 0.09 to 0.12 cores |
| Leader's peak resident memory | 331 MB | 704 to 712 MB |
| Leader's open descriptors | 2,100 | 4,800 to 5,100 |

The targets of 1 s for propagation, 1 GB and 5 s for failover are met. The leader stays under its target of 1 core **except
while it starts or takes over**: a failover costs it 6 to 7 CPU seconds at 1,000 servers, and took up to 5.1 s where 5 cores ran
the whole benchmark.

Uploads to the existing writable volumes need no leader.

The benchmark also runs 21,000 moves and about 28,000 repairs. Their duration and CPU cost are **not measured** with the present
[pacing of epochs](../docs/lifecycle.md#move), which may slow them. The journal has [the figures without it](leader-load.md#moves-and-repairs-before-paced-epochs).

### One full server

`FullServer` (shared) runs one real server among 299 lightweight ones. It has about 1,400 sparse shards of
3 GB, each with an index of 100,000 photos and 10,000 tombstones.

| Measure | Value |
| --- | --- |
| Start, until it has served a read from every data shard | 2.1 s |
| Resident memory, mostly tombstones | 516 MB |
| Open descriptors | 1,741 |
| CPU while it renews all leases; its peers do not poll it | 2.3% of a core |
| Resident memory per idle reader connection, of 8,000, without the kernel's | 16 KB |

### One large volume

`OneVolume` with `-volume-gb 30` puts 100,000 photos into one volume on 16 servers, and needs about 135 GB. The figures are from
one run on a busy machine, with the three logs in memory and all shards on one disk.

| Phase | Duration | Highest resident size of a server so far |
| --- | --- | --- |
| Fill, with 3 replicas | 124 s | 197 MB |
| Seal | 35 s | 268 MB |
| Read and verify every photo | 7.6 s | 268 MB |
| Move one shard; rebuild one shard | 1.4 s; 4.9 s | 268 MB |

The sealed files take 1.403 bytes per photo byte, and 1.404 for a 1 GB volume. With photos of 22 to 66 MB
(`-volume-gb 1.5 -photo-size 44000000`), no server exceeded 288 MB in any phase (6 shared cores, one upload at a time).

### 50,000 wrong readers

`WrongReaders` caches one route in each of 50,000 readers, moves every shard of a 60-server cluster, and starts
one 4 KB read on every reader at once. The readers share one process and its connections. No read failed.

| Caches | Requests per read | Map bytes per read | Master lookups | Last read ends after |
| --- | --- | --- | --- | --- |
| Empty | 2.001 | 817 | 1 | 963 ms |
| All wrong | 2.000 | 817 | 0 | 778 ms |
| Corrected | 1.000 | 0 | 0 | 317 ms |

A reader that keeps missing fetches the whole map from a server: 1.8 MB for 30,000 volumes (`ReaderMap`).

## Real machines

**These peaks were measured on commit 324ee8c.** It predates b3288a9, and so the present
admission, attempt planner, I/O scheduler and pacing of epochs. No run lost a photo or returned wrong bytes, a false "not found" or a deleted photo.
[Performance](earlier-performance.md#the-bad-day-on-300-servers) has the bad day.

| Target at 300 servers | Result | |
| --- | --- | --- |
| Reads/s per server at least 80% of that at 30 | 78%; plain TCP reaches 73% | **Missed** |
| 120,000 reads/s with 8,000 uploads/s | 34,400 with 2,280 | **Missed** |
| The same with photos of 8 KB | Reached, with a read p99 of 15 ms | Met |

Each two-core virtual machine ran 2 servers of one rack, so 300 servers are 150 machines in 15 racks. There were 3 masters,
and one two-core [driver](../docs/benchmarking.md#drive-an-existing-cluster) per 3 servers. Processor speeds differ by up to a factor
of 2, and the network is tunnelled through each machine's own cores. The dataset was 520 photos per server with a mean of
300 KB, which fits in the page cache. Volumes of 32 MiB gave each server over 50 data shards. Reconstruction caches held
2 MiB, and the repair delay was 5 s. Moves had 2% of a server's time, and at least 0.16 MB/s.

### Peak reads

Commit 324ee8c. Closed-loop uniform reads for 10 s, with 12 in flight per server. Plain TCP fetches 300 KB from random machines in the same way.

| Servers | 30 | 100 | 300 |
| --- | --- | --- | --- |
| Reads/s per server, in each run | 294, 299, 323, 327, 338, 339 | 300, 303 | 247, 248\*, 249\* |
| Plain TCP replies/s per server | 334, 336, 350 | 357 | 249\* |
| Bytes of the busiest server, to the mean | 1.16 | 1.09 | 1.19 |
| Median server machine: % in bellstore, tunnel, steal, idle | 15, 20, 11, 33 | 17, 21, 15, 26 | 16, 20, 12, 28 |
| Median driver: % idle | 18 | 16 | 19 |
| Sync polls/s per server | 42 | 99 | 183 |

\* One machine could not reach most others.

The network's CPU cost, mostly on the drivers, limits the peak: 300 servers deliver 74,000 reads/s, as plain TCP does.

### Reads with uploads

Commit 324ee8c. 300 servers, 15 reads per upload, one run of 10 to 15 s each. No operation failed.

| Mean photo | Load | Reads/s | Uploads/s | Read p99 | Upload p99 |
| --- | --- | --- | --- | --- | --- |
| 300 KB | 3 in flight per server | 34,400 | 2,280 | 162 ms | 991 ms |
| 8 KB; no volume filled | Open loop | 119,970 | 7,980 | 15 ms | 49 ms |
| 8 KB; volumes of 8 MiB sealing | 8 in flight per server | 125,900 | 8,380 | 191 ms | 1,933 ms |

At 300 KB the busiest machines are over 90% busy, and the median 67%. Every uploaded byte is written 4.4 times, and the small
volumes need 20 seals a second. A machine writes 55 to 128 MB/s with sync. The 8 KB dataset began with only 5 data shards per server, so servers polled fewer peers.

## Placement (modelled)

`go test ./internal/master/placement -run '^$' -bench Outage -benchtime 1x` places 30,000 volumes on 300 servers in 15 racks with the
real policy, and averages 500 random outages of 20 servers. *Reshaped* is after 20 servers were lost, repaired, replaced and rebalanced.

| | New | Reshaped |
| --- | --- | --- |
| Volumes below 10 shards during the outage | 32.2 | 31.9 |
| Busiest server's shard reads against the healthy mean: healthy; in the outage | 1.00x; 1.82x | 1.03x; 1.84x |
| Most shards of a volume in one rack | 1 | 1 |

With few volumes, the busiest server has about one data shard more than the mean: 1.2x at 150 volumes.

## A dense server and its masters

| 75,000 shards, 25% deleted | |
| --- | --- |
| Memory after a start, measured with sparse files. Reads add up to 2 GiB | 3.6 GB |
| CPU time of a start, measured | 24 s |
| Time until it is ready, on modelled disks of 100 operations/s | 72 s |
| Descriptors, measured, without clients | 5,600 |

After the loss of its log device, a server copies its journals from the other members, and counts as lost for each volume until then.
We measured 200 journals of 10,000 tombstones per second, which is 6 minutes for 75,000.

With 800,000 volumes, two failovers took 17.8 and 10.9 s, with all 3 masters and 160 simulated servers on 16 cores. The leader took 31 to 40 CPU seconds and 4.6 GB.
Rebuilding empty masters from the servers took 2 minutes and 5.9 GB. Reads and deletes need no leader.

## Jobs beside reads (modelled)

The model runs the real pacing in simulated time. Its disks take 4 to 12 ms plus 200 MB/s, and serve 67 reads/s each.

| Beside the reads, modelled | MB/s per disk | Read p99 |
| --- | --- | --- |
| Nothing | | 62 ms |
| Repair; with `job-share 200` | 13; 23 | 73; 91 ms |
| Moves; with `job-share 400` | 7; 19 | 69; 85 ms |
| Scrub; once it is overdue | 5; 33 | 69; 85 ms |
