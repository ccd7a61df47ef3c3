# Past figures

Except for the last section, these figures were published with b3288a9, before the redesign of request control. Each section names the commit that ran.
[Performance](../docs/performance.md) has the current ones.

**The ratios to SeaweedFS here are not reliable.** `bellbench compare` sampled SeaweedFS before it was warm, which understated at least
its replicated reads. The command now warms each system until its rate is steady.

30 servers and the driver shared 12 cores of a 32-core AMD EPYC virtual machine and one virtual disk, over loopback. Photos average
300 KB and fit in the page cache, and every answer is verified. Each cell lists all three runs, and a ratio is that of the medians.
The machine is noisy: identical runs differ by up to 3 times. [Benchmarking](../docs/benchmarking.md) defines each measure.

## Against SeaweedFS 4.18

```sh
taskset -c 0-11 bellbench compare --bellstore BELLSTORE --weed WEED --nginx NGINX --plot bad-day.png
```

The commit is 6d1b59d, the dataset is 8 GB, and each peak is a 2 s sample. On the bad day, 2 servers are killed and 5% of the shards move, at half of
SeaweedFS's healthy peak. bellstore's repair delay is 1 s there, not its default of 5 minutes, so that repair runs inside the window.

| Measure | bellstore | SeaweedFS 4.18 | Times better | Target |
| --- | --- | --- | --- | --- |
| Bad-day p99, ms, uniform | 12 / 6.7 / 9.2 | 261 / 498 / 487 | 53 | 5, met |
| Bad-day p99, ms, Zipf | 8.8 / 4.3 / 6.6 | 299 / 379 / ∞ | 58 | 5, met |
| Sealed reads/s, uniform | 23,847 / 27,476 / 21,278 | 4,907 / 5,710 / 4,871 | 4.9 | 5, **missed** |
| Sealed reads/s, Zipf | 20,432 / 33,172 / 22,098 | 4,260 / 5,828 / 4,171 | 5.2 | 5, met |
| Reads/s with 2 servers killed, uniform | 13,786 / 18,559 / 14,140 | 3,410 / 4,066 / 4,131 | 3.5 | 5, **missed** |
| Reads/s with 2 servers killed, Zipf | 12,402 / 23,566 / 15,776 | 1,838 / 4,090 / 3,639 | 4.3 | 5, **missed** |
| HTTP reads/s, uniform | 11,444 / 13,270 / 9,172 | 4,907 / 5,710 / 4,871 | 2.3 | 3, **missed** |
| HTTP reads/s, Zipf | 10,138 / 12,737 / 10,148 | 4,260 / 5,828 / 4,171 | 2.4 | 3, **missed** |
| Replicated reads/s, uniform | 27,068 / 28,075 / 25,279 | 16,651 / 4,425 / 5,760 | 4.7 | 2, met |
| Replicated reads/s, Zipf | 23,013 / 30,520 / 26,614 | 14,386 / 3,032 / 3,768 | 7.1 | 2, met |
| CPU per upload, µs | 2,702 / 2,574 / 2,684 | 4,722 / 4,445 / 4,242 | 1.7 | 2, **missed** |
| Seal, MB/s | 805 / 355 / 455 | 331 / 128 / 171 | 2.7 | 2, met |
| Repair, MB/s | 531 / 861 / 638 | 186 / 169 / 141 | 3.8 | 4, **missed** |

The ratios change between machines of one type, mostly with SeaweedFS's figures. Commit 77c89ba had 5.2x for sealed reads, 5.3x with 2 servers
killed and 2.4x for uploads, although bellstore was slower there. A single run of 46100da had 1.5x for replicated reads and 1.9x for seals. Only the bad day's target is met reliably.

bellstore failed no read on these six bad days. SeaweedFS failed 559, and returned a deleted photo 15 times. It did not recover from its last bad day.

| Measure | Runs | Result | Target |
| --- | --- | --- | --- |
| Server µs per sealed read, uniform | 287 / 253 / 323; nginx 185 / 170 / 205 | 1.55x | 1.3x, **missed** |
| The same, Zipf | 335 / 203 / 308; nginx 232 / 160 / 215 | 1.43x | 1.3x, **missed** |
| Shard bytes per byte served with 2 servers down, uniform | 1.63 / 1.63 / 1.58 | 1.63 | 1.65, met |
| The same, Zipf | 1.55 / 1.246 / 1.254 | 1.254 | 1.25, **missed** |
| Uploads/s with 3 synced replicas | 1,505 / 1,489 / 1,509; disk limit 632 / 1,035 / 761 | 198% | 80%, met; 73% at 46100da |

The disk limit is sampled separately, so the result can exceed 100%. SeaweedFS, which syncs only one replica, took 2,127 uploads/s.
With the `Bellstore-Time` header, the lower HTTP ratio is 2.5x. The figures without it predate the sync that each such read now makes.

## At half of bellstore's own peak

```sh
taskset -c 0-11 bellbench compare --bellstore BELLSTORE --measures self --popularity uniform --dataset-gb 4 --duration 3s
```

Commit 33b2b21 ran on another, otherwise idle machine of the same type. The peaks were 25,963 / 27,224 / 27,909 uniform reads/s.
A read that is refused as overloaded counts as failed and infinitely slow.

| During | p99, ms | Failed reads | The job's MB/s | Times healthy | Target |
| --- | --- | --- | --- | --- | --- |
| Healthy | 2.5 / 2.5 / 2.5 | 0 / 0 / 0 | | | |
| Bad day, killed | 31 / 55 / 105 | 0 / 0 / 0 | | 21 | 3, **missed** |
| Bad day, paused | 33 / 43 / 81 | 0 / 0 / 0 | | 17 | 5, **missed** |
| Scrub | 2.6 / 2.6 / 8.6 | 0 / 0 / 0 | 96 / 100 / 104 | 1.03 | 1.5, met |
| Seal | 10 / 28 / 29 | 0 / 0 / 0 | 176 / 153 / 135 | 11 | 1.5, **missed** |
| Repair, 2 servers down | 12 / 23 / ∞ | 0 / 0 / **181,454** | 7.9 / 10 / 4.0 | 9 | 1.5, **missed** |

When offered twice the peak, goodput was 82 / 84 / 40% of the peak, with at most 160 MB per server. The target is 90%.
The driver's excess reads use the servers' cores: on a busy machine, goodput was 107 / 95 / 106% with the driver on its own cores, and 85 / 79 / 70% on shared ones.

With 2 servers down, this load is 80% or more of the capacity, so the third run's machine was probably slower. Taking 30% of the CPU away fails 18 to 38% of
the reads, and after a slowdown of 4 s the failures end within 2 s ([runs](job-pacing.md#failed-reads-in-a-repair-missing-cpu-and-no-lasting-collapse)). Four further runs of the
last two measures failed no read, with a repair p99 of 15 to 29 ms and a goodput of 72 to 81%.

On all 32 cores, with the default caches and repair delay, `bellbench run workloads/bad-day.json` served 13,395 reads/s with
none failed. Its p99 was 75 ms in the first window, 12 ms in the second and at most 20 ms after the faults (one run of commit 6d1b59d).

Against the baseline, commit 4952087, the p99 of 0dd453a under faults is 2.2 times lower and its CPU per read 17% lower. Healthy reads
differ by no more than the noise ([all runs](baseline.md)).

## Other cases

These were measured at or before b3288a9; the exact commits were not recorded with them.

`go test -run '^$' -bench . ./test/readbench` runs 16 servers with 32 reads in flight. Two runs on 6 cores of the same machine, while it was busy:

| Read through the Go client | Reads/s | Server µs per read |
| --- | --- | --- |
| 2 KB | 24,668 / 40,364 | 125 / 81 |
| 300 KB | 9,919 / 13,130 | 258 / 215 |
| 20 MB | 202 / 164 | 8,919 / 9,006 |
| 300 KB, no master | 9,374 / 12,624 | 291 / 235 |
| 300 KB, empty route cache | 6,385 / 6,201 | 402 / 437 |
| 300 KB over TLS | 5,867 / 6,537 | 483 / 475 |
| 300 KB, one `bellstore get` process each | 247 / 294 | 2,976 / 2,445 |

An uncached 300 KB photo reads 311 / 301 KB from the disk, and an uncached index page is a second read of 4 KiB. A range costs the
servers most of a whole read, because the whole photo is verified. `HEAD` and 304 cost under 1 ms at any size.

`go test ./test/scale -run '^$' -bench 'Deletes|PutDirectory' -benchtime 1x`, one run each:

| Operation | Per second | p50, p99 |
| --- | --- | --- |
| Deletes, one at a time | 327 | 2.9 ms, 4.5 ms |
| Deletes, 128 at a time | 1,424 | 72 ms, 279 ms |
| Deletes with a member down, 1,000 at a time | 454 | 2.02 s, 2.48 s |
| `put` of 100,000 files of 20 KB | 2,255 | |

When one 1.2 MB photo gets 90% of 5,000 reads/s on 10 busy cores, the p99 is 266 / 48 / 287 ms with its owner alive,
168 / 371 / 38 ms with it killed, and 41 / 93 / 80 ms with it slow ([method](degraded-reads.md#one-viral-photo)).

## During the redesign

Four benchmarks shared one disk in these runs, except for 13f7ea2, so identical runs differed by up to 4 times. `docs/performance.md` of commit 6048d6b has every run.

| Commit | Measure | Result |
| --- | --- | --- |
| ee8d28a | Failed reads in `unknown-volumes` | 4,837 / 19,088 / 19,079 |
| ee8d28a | Failed reads in `unreadable-volumes` | 213 / 18 / 0 |
| ee8d28a | p99 to healthy p99 | Rebalance 1.4x, compaction 1.7x; repair, seal and bulk delete 2.5x |
| 3dc1d9c | Failed reads on the bad day, uniform | 45,522 to 195,266; the reference 30,922 to 393,249 |
| 13f7ea2 | The same, killed, at 11,310/s on an idle machine | 8.5% / 6.4%, refused by admission; the reference 0 / 5.5% / 0 |
| 3dc1d9c | Times SeaweedFS on 10 cores, the lower of uniform and Zipf | Sealed 8.9, 2 servers killed 4.9, gateway 2.7, replicated 3.3, upload CPU 2.0, seal 0.6 |

## A repeated `put --from-urls`, before it checked its source

These runs had nothing left to upload, and sent no request to the source. [K449](bugs/K449-import-keeps-an-overwritten-source.md) added one for each key.

| Photos | Commit | Seconds | Peak MB | Idle p99, ms | Read p99, ms |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 4b50a98 | 5.4 / 4.2 | 30 | 1.8 / 1.7 | 1.7 / 1.4 |
| 1,000,000, on a shared machine | 4b50a98 | 45 | 53 | 2.2 | 1.5 |

## Cost of the safety fixes

With f728bdf, every read synced with 10 members, and every upload and delete waited for a second disk sync.

Each row is `taskset -c 0-7 bin/bellbench run WORKLOAD --bellstore bin/bellstore`, with the two builds in turn. The reads and the bad day used `--dir /dev/shm`.

| Workload | Measure | 538a4d0 | 9004693 |
| --- | --- | --- | --- |
| 1,000 photos on 16 servers, 128 reads in flight for 6 s | Reads/s | 14,841 / 12,996 / 14,381 | 31,396 / 33,191 / 30,467 |
| 64 uploads in flight for 4 s | Uploads | 7,836 / 6,393 / 4,829 | 6,750 / 6,496 / 6,988 |
| | Their p50, ms | 17 / 19 / 8 | 7 / 7 / 6 |

| Workload | Measure | 415fcd4 | 9004693 |
| --- | --- | --- | --- |
| `interference/deletes-8192.json` | Healthy peak, reads/s | 8,358 / 11,014 / 10,547 | 21,435 / 23,243 / 27,060 |
| | Deletes/s | 17,926 / 17,311 / 16,851 | 17,826 / 18,288 / 17,986 |

The host withheld up to 1.6 s of CPU time in those runs.

| Workload | Measure | 902c63c | 9004693 |
| --- | --- | --- | --- |
| `bad-day/killed-uniform.json` with `--rate 4000` | Failed or slow reads | 0 / 0 / 0 | 0 / 0 / 0 |
| | Healthy p99, ms | 27 / 13 / 12 | 1.9 / 1.7 / 1.7 |
| | p99 during the faults, ms | 61 / 48 / 42 | 6.6 / 5.1 / 4.6 |
| | Upload p50, ms | 13 / 6.8 / 5.5 | 3.0 / 2.3 / 2.2 |
| | Delete p50, ms | 40 / 43 / 24 | 6.2 / 5.3 / 4.8 |
| | Server CPU per read, µs | 1,605 / 1,527 / 1,518 | 752 / 671 / 624 |

That rate now needs most of the 8 cores. The host withheld at most 0.3 s of CPU time in these runs. When it withheld 24 s from 93180d2, 16,185 of 235,925 reads failed.

On 30 servers, fewer reads share a sync. There, 8bf686c peaked at 4,193 / 7,609 / 8,508 reads/s, and 9004693 at 13,728 / 18,906 / 31,702.
The host withheld CPU in the first runs of both, and in the second of 9004693.

## The bad day of 1e39d9a

Runs of 25 s on a quiet host. The final code measured higher, in runs of 20 s on a noisy one; the two were not run in turn, so a regression is not ruled out.

| p99 of the worst 10 s, ms | Previous release | 1e39d9a | Its healthy p99 | Target: 5x lower | Target: 3x healthy |
| --- | --- | --- | --- | --- | --- |
| Killed, uniform | 94 / 61 / 46 | 9.9 / 11 / 13 | 2.7 / 4.5 / 4.0 | 5.7x, met | 2.7x, met |
| Killed, Zipf | 61 / 52 / 40 | 15 / 25 / 12 | 3.4 / 4.3 / 3.3 | 3.5x, **missed** | 4.4x, **missed** |
| Paused, uniform | 82 / 47 / 29 | 10 / 15 / 9.0 | 3.2 / 3.4 / 3.8 | 4.6x, **missed** | 3.0x, at the limit |
| Paused, Zipf | 61 / 31 / 45 | 12 / 8.7 / 8.9 | 4.2 / 4.3 / 4.4 | 5.1x, met | 2.1x, met |

| In those 12 runs | Previous release | 1e39d9a |
| --- | --- | --- |
| Reads that failed or took over 2 s | 0 | 0 |
| Delete p99, ms; the target is 100 | 2,048 to 2,089 | 18 to 40 |
| Server CPU per read, µs | 1,408 to 1,544 | 922 to 1,109 |
| Time to full redundancy, s | 13 to over 20 | 7.8 to 11 |

The host withheld under 2 s of CPU time per run. The driver reads all metrics just before the fault, which raises the healthy p99 and so flatters the last column.

## Peaks of fbc022d on a starved host, and 4661aac against SeaweedFS

| Measure | Previous release | fbc022d | Target |
| --- | --- | --- | --- |
| Peak reads/s | 2,546 / 4,365 / 2,016 | 6,174 / 12,029 / 8,389 | 3x, **missed**: 2.8x in the second pair |
| The same with 20 KB | 6,301 / 6,693 / 4,114 | 19,758 / 22,920 / 17,072 | 3.5x, **missed**: 3.1x |
| Failed reads of the bad day at 6,000 operations/s | 70,707 / 57,027 / 70,442 | 27,106 / 0 / 1,827 | 2.5x the capacity, **not shown** |

`bellbench compare` ran commit 4661aac, which predates the latest changes of the read path, beside SeaweedFS 4.18 on the same 8 cores.

| Times SeaweedFS's rate | Runs | Target |
| --- | --- | --- |
| Sealed reads | 5.2 / 4.6 / 4.8 | 5x, **missed** |
| With 2 of 30 servers killed | 5.3 / 5.0; the third run gave no result | 5x, met |
| Through the gateway | 2.8 / 2.4 / 2.3 | 3x, **missed** |
| Through any server | 2.5 / 2.4 / 2.4 | 2x, met |
| Uploads per CPU second | 1.6 / 1.8 / 1.7 | 2x, **missed** |
