# Figures up to the first read planner

This was the performance page until commit 8e7bb2f. `scripts/build-reference.sh` built b3288a9 for these runs, and is in the history up to that commit.

Unless a section says otherwise, the nodes and the driver share some cores of a 32-core AMD EPYC virtual machine, over loopback and without TLS.
Photos average 300 KB and fit in the page cache, and every answer is verified. A cell lists every run, and a ratio is that of the medians.
A failed read is infinitely slow (∞). The *reference* is the previous release, b3288a9, run in turn with the current build at the same rate.

One benchmark ran at a time, and the host took at most 0.1% of its CPU except where noted. Identical runs still differ by up to 1.6 times in peak read rate,
and by 20 times in p99 near saturation. Each section names its commit. The rules for retries and hedges have changed since, without new measurements.
[Benchmarking](../docs/benchmarking.md) defines each measure. The commands below need:

```sh
go build -o bin/ ./cmd/... && scripts/build-reference.sh reference
```

## With the read quorum of 7

The reference of this section is f728bdf. The later sections predate the [read barrier](../docs/deletes.md), and their rates are too high for it.
30 servers and the driver share 8 cores unless stated. `previous` is a directory with f728bdf's two programs.

```sh
taskset -c 0-7 bin/bellbench suite workloads/bad-day/{paused-zipf,killed-uniform}.json --rate 4000 --build previous --build bin --repeats 3
taskset -c 0-7 bin/bellbench suite workloads/peak/peak-{300,20}kb.json --build previous --build bin --repeats 3
scripts/measure-time-split.py workloads/barrier-300.json --build bin
taskset -c 0-7 bin/bellbench compare --bellstore bin/bellstore --weed WEED --dataset-gb 1 --popularity uniform --duration 1s
```

| The bad day, cut to 25 s | f728bdf | 6550037 |
| --- | --- | --- |
| Paused, Zipf: p99 of the worst 10 s, ms | 1,180 / 226 / 40 | 44 / 60 / 36 |
| The healthy p99 before it | 293 / 38 / 13 | 14 / 10 / 10 |
| Killed, uniform: p99 of the worst 10 s, ms | 387 / 287 / 104 | 32 / 38 / 36 |
| The healthy p99 before it | 100 / 70 / 25 | 4.3 / 7.5 / 12 |
| Delete p99 in both, ms | 2,056 to 2,114 | 40 to 87 |

No read failed, and the host withheld up to 19 s of CPU time in a run. The rate is near f728bdf's peak, so its p99 follows the machine's speed.

| Peaks | f728bdf | 4661aac |
| --- | --- | --- |
| Reads/s | 4,804 / 4,951 / 5,132 | 12,774 / 11,981 / 12,643 |
| Reads/s of 20 KB | 5,610 / 6,211 / 6,452 | 16,481 / 21,100 / 20,860 |
| Times SeaweedFS's rate: healthy | 3.5 / 1.8 | 5.2 / 4.6 / 4.8 |
| With 2 servers killed | | 5.3 / 5.0 |
| Through the gateway | 2.3 / 1.3 | 2.8 / 2.4 / 2.3 |
| Through any server | 2.2 / 1.1 | 2.5 / 2.4 / 2.4 |
| Uploads per CPU second | 2.5 / 1.7 | 1.6 / 1.8 / 1.7 |

Two other benchmarks ran on other cores meanwhile, and the missing runs timed out or failed to start. SeaweedFS ran at half of its usual rate in f728bdf's first run.

| 300 servers on 32 cores, 8,000 operations/s of 60 KB | f728bdf | ef08ff0 |
| --- | --- | --- |
| Bad-day p99, ms | ∞ / ∞ / ∞ | 264 / 181 / 191 |
| Failed reads | 90,538 / 77,248 / 42,960 | 0 / 0 / 0 |
| Server CPU per read, µs | 4,021 / 3,819 / 3,483 | 2,194 / 1,988 / 1,999 |
| Delete p99, ms | 2,671 / 2,834 / 2,458 | 297 / 204 / 170 |

57 reads of volumes that had lost over 4 members failed in the first run of ef08ff0, and 735 in those of f728bdf. The host withheld 9 to 421 s of CPU time in a run.

A read that shares no polls has a [roofline](digest-polls.md#the-roofline) of 240 µs of CPU time: 7 polls, a wake-up and a `sendfile`. It costs about 3 times that.

## Reads beside other work

```sh
taskset -c 0-7 bin/bellbench suite workloads/interference/*.json --build reference --build bin --repeats 3
```

Commit 6048d6b, or 6647412 where marked †, on 8 cores. Reads run at 30% of the reference's healthy peak, or at 15% in `unreadable-volumes`. Where the target needs no figure of the reference, it ran once.
No run lost a photo, or returned a wrong or deleted one. The target of 1 GiB per server is met in every workload.

The target is no failed read and none over 2 s. No successful read took over 2 s. The workloads with `http` or `stalled` in their names read through one server.

| Workload | Reads/s | Failed reads | The reference's | p99 during, ms | The reference's | Highest server MiB | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `mass-moves` | 6,849 | 0 | 0 | 3.7 / 5.2 / 5.2 | 59 | 156 | met |
| `continuous-sealing` | 5,801 | 0 | 0 | 17 / 23 / 23 | 40 | 148 | met |
| `deletes-2048` | 6,645 | 0 | 32,592 | 4.9 / 5.0 / 5.3 | ∞ | 141 | met |
| `deletes-8192` | 6,203 | 0 | 42,006 | 43 / 28 / 40 | ∞ | 138 | met |
| `http-deletes-member-down` | 2,771 | 0 | 0 | 41 / 63 / 47 | 240 | 369 | met |
| `stalled-readers` | 3,340 | 0 | 1,416 | 934 / 1,020 / 745 | ∞ | 727 | met |
| `stalled-uploaders` | 2,545 | 0 | 0 | 545 / 311 / 348 | 444 | 613 | met |
| `large-photos-degraded` | 6,955 | 0 | 39,727 | 412 / 465 / 926 | ∞ | 834 | met |
| `unknown-volumes` | 6,532 | 0 | 41,574 | 3.1 / 9.0 / 7.8 | ∞ | 115 | met |
| `cold-after-repair`† | 888 | 0 | 0 | 7.6 / 6.8 / 19 | 8.4 | 216 | met |
| `unreadable-volumes` | 3,209 | 53 / 0 / 0 | 4,558 | 20 / 15 / 6.8 | ∞ | 160 | met; see below |

In five more runs† of `unreadable-volumes`, 125 / 0 / 0 / 0 / 0 reads failed. The checker of those commits [took small volumes for readable](unanswerable-reads.md) that had lost 5 or 6 members.
With the present checker, 25 of 25 runs pass. The host took 10% of the CPU in the five runs, and 3% in `cold-after-repair`.
Of 525 uploads beside the stalled uploaders, 1 / 0 / 1 failed, against the reference's 133. Beside the HTTP deletes none failed, against 329 of 583.
The healthy HTTP peak through one server is **lower than the reference's**: 6,565 to 8,673 reads/s in nine runs, against 8,485 to 11,134 in three.

Beside a job, no read failed or took over 2 s. The targets are a p99 within 2x of healthy, as the median of the runs' ratios, and half of the reference's job rate.
Every job meets the second.

| Workload | Reads/s | Healthy p99, ms | p99 during, ms | The reference's | Job rate | The reference's | p99 target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `beside-rebalance` | 6,216 | 1.2 / 1.8 / 1.5 | 1.7 / 2.1 / 1.7 | 4.5 / 4.1 / 4.8 | 44 / 40 / 29 MB/s | 57 / 43 / 45 | 1.2x, met |
| `beside-bulk-delete` | 6,273 | 1.2 / 1.4 / 1.6 | 2.2 / 2.4 / 2.3 | 1,163 / 598 / 741 | 1,269 / 1,222 / 1,210 per s | 623 / 706 / 707 | 1.8x, met |
| `beside-compaction` | 6,658 | 1.3 / 1.5 / 1.5 | 2.7 / 3.3 / 2.5 | 3.0 / 3.5 / 3.6 | 78 / 106 / 101 MB/s | 111 / 97 / 101 | 2.1x, **missed** |
| `beside-repair` | 6,644 | 1.6 / 1.4 / 1.7 | 6.4 / 5.0 / 4.6 | 5.9 / 8.1 / 7.8 | 19 / 38 / 23 MB/s | 6.4 / 6.6 / 6.7 | 3.6x, **missed** |
| `beside-seal` | 5,991 | 1.5 / 1.2 / 1.4 | 6.1 / 4.7 / 4.5 | 22 / 12 / 10 | 210 / 193 / 192 MB/s | 245 / 260 / 271 | 3.9x, **missed** |

Under overload the driver has its own cores, and excess reads are refused. The targets are a goodput of 90% of the build's own peak, and normal latency within 3 s.
The peak is a separate 3 s sample, so goodput can exceed 100%. The last three rows are of commit ae3465b, on another machine than the reference's run.

| Workload | Peak, reads/s | The reference's | Goodput, % | The reference's | Recovery, s | Reads over 2 s | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `overload-2x` | 15,129 / 20,226 / 17,143 | 11,105 | 112 / 107 / 112 | 95 | 0.5 / 0.3 / 0.3 | 0 | met |
| `overload-4x` | 20,961 / 21,314 / 21,252 | 11,988 | 111 / 90 / 106 | 91 | 0.3 / 0.3 / 0.3 | 0 | met |
| `cold-overload-2x` | 3,090 / 3,057 / 3,071 | 2,769 | 94 / 92 / 96 | 93 | 0.5 / 0.5 / 0.5 | 2 / 7 / 5 | met |
| `cold-overload-4x` | 2,784 / 3,137 / 2,995 | 2,864 | 109 / 101 / 100 | 87 | 0.8 / 0.8 / 1.0 | 2 / 0 / 1 | met |

### Deletes

The target is 10,000 deletes/s on 16 servers and 8 cores, also with a member down. The last two rows are `bellstore delete -` with 100,000 photos:
`taskset -c 0-7 go test ./test/bulk -run '^$' -bench 'Delete$' -benchtime 1x`. Their second and third runs are of commit 6647412.

| Case | Deletes/s | The reference's | Read p99 without deletes, ms | Beside them, ms | Target |
| --- | --- | --- | --- | --- | --- |
| `deletes-2048` | 14,116 / 14,172 / 15,596 | 891 | 1.3 / 1.5 / 1.5 | 4.9 / 5.0 / 5.3 | met |
| `deletes-8192` | 17,476 / 17,615 / 17,825 | 52 | 1.5 / 1.3 / 1.4 | 43 / 28 / 40 | met |
| The command, all servers up | 12,984 / 12,975 / 13,056 | | 1.6 / 1.9 / 1.7 | 3.1 / 2.7 / 3.1 | met |
| The command, one member killed | 10,295 / 10,277 / 10,320 | | 1.9 / 2.5 / 2.0 | 3.0 / 3.1 / 5.2 | met |

With a member down, each delete takes 2 s, so the rate needs 20,000 in flight. The 400 single deletes of `http-deletes-member-down` reach 204 / 204 / 171 per second.

## The bad day on one machine

```sh
taskset -c 0-7 bin/bellbench suite workloads/bad-day/*.json --build reference --build bin --repeats 3 --plot bad-day.png
```

Commit ae1b941 on 8 cores, at half of the reference's first peak, with uploads and deletes. 2 of 30 servers fail, 5% of the shards move, and the lost shards are rebuilt.
The p99 is that of the worst 10 s. **No read failed or took over 2 s in the 12 runs**; the reference failed reads in 5.

| Workload | Operations/s | p99, ms | The reference's | The reference's failed reads | Target: 4x lower |
| --- | --- | --- | --- | --- | --- |
| `killed-uniform` | 9,790 | 778 / 36 / 189 | 201 / ∞ / ∞ | 0 / 10,442 / 26,234 | met by the median, but 3.9x higher in the first run |
| `paused-uniform` | 10,580 | 434 / 86 / 492 | ∞ / ∞ / ∞ | 62,156 / 6,736 / 60,752 | met |
| `killed-zipf` | 10,155 | 219 / 240 / 28 | 82 / 108 / 153 | 0 | **missed**: 2.0x higher |
| `paused-zipf` | 6,029 | 8.8 / 40 / 15 | 676 / 34 / 15 | 0 | **missed**: 2.3x lower |

| Workload | Full redundancy, s | The reference's | Target: half | Healthy peak, reads/s | The reference's |
| --- | --- | --- | --- | --- | --- |
| `killed-uniform` | 33 / 15 / 34 | 82 / 50 / 56 | 0.60, **missed** | 27,441 / 30,253 / 26,877 | 19,580 / 17,340 / 17,457 |
| `paused-uniform` | 31 / 16 / 24 | over 85 / 73 / 66 | 0.33, met | 25,775 / 31,940 / 32,115 | 21,159 / 19,852 / 17,302 |
| `killed-zipf` | 23 / 21 / 15 | 46 / 39 / 82 | 0.46, met | 22,215 / 19,312 / 27,432 | 20,311 / 18,613 / 16,738 |
| `paused-zipf` | 11 / 16 / 11 | 41 / 37 / 26 | 0.31, met | 27,174 / 17,912 / 21,683 | 12,058 / 17,268 / 19,079 |

The host took 48 s of CPU from the first pair of `paused-zipf`. The reference's low peak there set that workload's low rate, and its 676 ms is not representative.

![The read p99 of each second of the bad day](bad-day.png)

### Capacity

The capacity is the highest rate with no failed read and a p99 under 250 ms. These are single runs of `killed-uniform` with `--rate`, on another machine of the same type,
where the reference was faster than above. No read failed. The target of 1.5x is **missed**: the ratio is below 1.16.

| Build | Operations/s: p99 in ms | Capacity |
| --- | --- | --- |
| ae1b941 | 11,300: 36; 12,118: 230; 12,995: 315 | 12,118 to 12,995 |
| Reference | 8,500: 54; 9,775: 100; 11,241: 99 | At least 11,241 |

## Cold reads on a full server

```sh
go test ./test/scale -run '^$' -bench 'FullServer$' -benchtime 1x
```

On [a server with 10 million photos](scaling-measurements.md#one-full-server), a cold read costs 1.00 device reads, which meets the target of 1.1.
The server's resident memory was 744 MB when idle, and 798 MB at its peak. This is one run of commit ae1b941, on all 32 cores.

## The bad day on 45 machines

[`scripts/bench-machines.sh`](../docs/benchmarking.md) ran commit ae1b941 and the reference on 45 one-core servers with links of about 600 Mbit/s, in clear text.
The load is 3,100 operations/s, with uploads and deletes. 3 servers fail, 5% of the shards move, and repair starts after 5 s. The p99 is that of the worst 10 s.
Cold servers have capped disks, and a page cache that is much smaller than their shards. **No read failed or took over 2 s.**

| Case | p99, ms | With TLS | The reference's | Its failed reads | Target |
| --- | --- | --- | --- | --- | --- |
| Cached, paused, uniform | 77 / 87 / 73 | 121 / 91 / 97 | 99 / 111 / 100 | | 2x lower, **missed**: 1.3x |
| Cached, killed, uniform; a host was busy | 167 | | 155 | | **Missed**: 0.9x |
| Cached, killed, Zipf | 52 | | 77 | | **Missed**: 1.5x |
| Cached, paused, Zipf | 53 | | 82 | | **Missed**: 1.5x |
| Cold, paused, uniform | 121 / 135 / 141 | 154 | 3,162 / ∞ / ∞ | 63 / 4,808 / 7,556 | 3x lower, met |
| Cold, killed, uniform | 254 | | ∞ | 6,089 | Met |
| Cold, killed, Zipf | 51 | | 77 | | **Missed**: 1.5x |
| Cold, paused, Zipf | 62 | | 80 | | **Missed**: 1.3x |

The healthy p99 is about 31 ms. The *floor* is 1.4 to 1.5 times the healthy p99: that of a minimal program with no disk, leases, moves or verification.
The first row is at 2.5 times, which misses the target of 1.5.

| Measure, one run each | ae1b941 | The reference | Target |
| --- | --- | --- | --- |
| Cold capacity, as operations/s: p99 in ms | 3,400: 199; 3,700: 379 | 2,600: 313 | 1.5x, **not shown**: at least 1.3x |
| Degraded volumes at the fault and at the end of a cached run of 150 s | 88, 48 | 88, 71 | Full redundancy in half the time, **not shown**: neither build reached it |
| The same in a cold run of 180 s | 88, 40 | 89, 82 | The same |

| Cost of TLS | Clear text | TLS |
| --- | --- | --- |
| Healthy peak, which the drivers limit, in reads/s | 11,931 | 10,931, of which one read took 2.007 s |
| Server CPU per read at that peak, µs | 546 | 943 |
| Driver CPU per read at that peak, µs | 258 | 416 |
| Server CPU per read on the bad day, µs | About 2,050 | About 2,680 |

## The bad day on 300 servers

Commit 2834ab9, whose servers and client are those of ae1b941, with TLS. 150 two-core machines ran 2 servers each, with 392 volumes of up to 512 MiB.
About 50 two-core drivers offered 17,200 operations/s. 20 servers failed for 35 s, and 5% of the shards moved.

**`bellbench check` failed in every run.** All failed and slow reads of a run came from one driver, whose host took a fifth to a third of its CPU.
The loss of a rack is **not measured**. The p99 of a healthy second was 37 to 50 ms, and the target is 2.5 times the healthy p99.

| Fault | Worst 10 s p99, ms | Failed reads | Over 2 s | CPU taken from that driver | The other drivers |
| --- | --- | --- | --- | --- | --- |
| Killed | | 5,601 | 4,576 | 30% | Worst 10 s p99 of 120 ms; the slowest of 756,870 reads took 897 ms |
| Killed, second run | 991, in a window that began before the fault | 33 | 755 | 20 to 30% | The median driver's p99 was about 100 ms |
| Paused | 242, mostly before the fault | 1 | 34 | 35% | |

Each server sent 90 to 125 polls/s, and none lost a lease. The lease code took at least 1.5% of the servers' CPU, without the network's part.
The servers accepted about 1,000 connections per second in total. Dials and handshakes took 7.3% of their CPU, and spare connections 1.2%.

## Against SeaweedFS 4.18 and nginx

```sh
taskset -c 0-7 bin/bellbench compare --bellstore bin/bellstore --weed WEED --nginx NGINX --dataset-gb 2 \
  --measures upload_cpu,replicated_reads,seal,healthy_reads,http_reads,gateway_reads,degraded_reads
```

Commit ae1b941, with 30 servers on 8 cores. Each rate is a 2 s sample, taken after the system's rate has stopped rising.
One further run ended before bellstore's turn, because SeaweedFS replied `No free volume slot found`.

| Measure | bellstore | SeaweedFS | Times better | Target |
| --- | --- | --- | --- | --- |
| Sealed reads/s, uniform | 30,804 / 31,008 | 4,010 / 4,608 | 7.17 | 7, met |
| Sealed reads/s, Zipf | 26,346 / 26,482 | 3,328 / 3,533 | 7.70 | 7, met |
| Reads/s with 2 servers killed, uniform | 19,464 / 20,097 | 2,426 / 3,444 | 6.74 | 6, met |
| Reads/s with 2 servers killed, Zipf | 17,412 / 20,153 | 2,338 / 3,306 | 6.66 | 6, met |
| Replicated reads/s, uniform | 32,160 / 35,542 | 10,990 / 14,279 | 2.68 | 2.5, met |
| Replicated reads/s, Zipf | 27,097 / 29,027 | 10,182 / 13,014 | 2.42 | 2.5, **missed** |
| HTTP reads/s through the gateway, uniform | 14,516 / 14,702 | 4,010 / 4,608 | 3.39 | 3.5, **missed** |
| HTTP reads/s through the gateway, Zipf | 12,388 / 12,308 | 3,328 / 3,533 | 3.60 | 3.5, met |
| HTTP reads/s from any server, with `Bellstore-Time`, uniform | 12,379 / 11,514 | 4,010 / 4,608 | 2.77 | 3.5, **missed** |
| HTTP reads/s from any server, with `Bellstore-Time`, Zipf | 10,926 / 10,105 | 3,328 / 3,533 | 3.07 | 3.5, **missed** |
| The same without the header, uniform | 5,794 / 5,226 | 4,010 / 4,608 | 1.28 | 3.5, **missed** |
| The same without the header, Zipf | 5,540 / 5,186 | 3,328 / 3,533 | 1.56 | 3.5, **missed** |
| CPU per upload, µs | 2,378 / 2,659 | 10,111 / 3,450 | 2.69 | 2, met |
| Seal, MB/s | 669 / 545 | 346 / 575 | 1.32 | 2, **missed** |

| Measure | Runs | Result | Target |
| --- | --- | --- | --- |
| Server µs per sealed read, uniform | 128 / 127; nginx 146 / 148 | 0.87x | 1.2x, met |
| Server µs per sealed read, Zipf | 147 / 149; nginx 183 / 198 | 0.78x | 1.2x, met |
| Shard bytes per byte served with 2 servers killed, uniform | 1.58 / 1.48 | 1.53 | 1.65, met |
| Shard bytes per byte served with 2 servers killed, Zipf | 1.47 / 1.26 | 1.36 | 1.25, **missed** |

## Bottlenecks

| Path | What limits it | Details |
| --- | --- | --- |
| Direct read | `sendfile`, as in nginx, and a fixed cost per request | [Roofline](direct-reads.md) |
| HTTP read | A second process receives and verifies the whole photo before it sends a byte: about 410 µs of server CPU with the gateway, against 128. A storage server needs 500 µs with `Bellstore-Time`, and 1,200 without | [Roofline](http-reads.md) |
| Reconstructed read | 10 transfers. With 2 of 30 servers down, the uniform peak is about 65% of the healthy one | [Roofline](degraded-reads.md) |
| Bad day on one machine | CPU: with uniform reads, the servers and the driver use 6.4 to 7.3 of the 8 cores, averaged over a run | [Journal](bad-day-tail.md) |
| Bad day on 45 machines | Cached: the links. The p99 is a reconstruction, whose tree needs 6 transfers in a row. Cold: the disks' cap on operations | [Journal](bad-day-45-machines.md), [variants](spare-connections.md) |
| Paused server | A read that was sent to it waits for a hedge | [Read path](../docs/read-path.md) |
| Upload, seal, repair | The kernel's socket and file copies, and the disk. Jobs also yield to reads | [Uploads](uploads.md), [jobs](io-scheduler.md) |
| The p99 beside jobs, and replicated reads | Not profiled in these runs | [Workloads](interference-benchmarks.md) |

[Data in and out](../docs/bulk.md) times the bulk commands. The cold bad day on one machine and its capacity, and the repair and the bad day
against SeaweedFS have no figure for these commits. [Past figures](past-figures.md) has those of earlier ones.
