# Degraded reads: a coordinator by hash, and viral photos

## Result

30 servers, 2 of them killed, and the driver on 10 cores of a busy AMD EPYC virtual machine; page cache.

```sh
taskset -c 0-9 bellbench compare --bellstore BIN --weed WEED --measures degraded_reads --popularity uniform --dataset-gb 2
```

At 7de36e6, bellstore served 17,070 and 17,155 reads/s, and SeaweedFS 4.18 served 2,490 and 2,885: 6.9x and 5.9x.

Shard bytes per byte served depend on which shards the killed servers hold. Over 12 clusters of 3 GB they were 1.39 to
1.68 for uniform reads (median 1.52), and 1.05 to 1.26 for Zipf reads (median 1.18).

## Roofline

A reconstructed read is 9 transfers to the coordinator and one to the reader, each like a direct read. With 1 server in
15 down, the peak is therefore about 1 / (1 + 9/15) = 63% of the healthy one, before cache hits. We measured 58% in the
profiled run. The coordinator's receives took 9% of all CPU and its decoding 2.4%, so only fewer bytes would gain much.

A later `perf` profile of the servers, at a degraded peak of 56% of the healthy one, shows no large fixed cost in the range
requests: `fadvise` 0.2%, CBOR decoding 2.8%, stack growth 1.7%, zeroing 0.5%. `sendfile` took 21%, `read` 15% and the
runtime's `sysmon` thread 13%. We changed nothing after it.

Three small changes were alternated, and none stands out from the noise. In µs of CPU per uniform read:

| Version | Runs |
| --- | --- |
| Before | 1,948, 2,177, 1,894 |
| Records return to the buffer pool (211b498) | 2,138, 1,672, 1,695 |
| A frequency sketch of 1,024 photos (787d6cd) | 2,297, 1,437, 1,266 |
| The coordinator is asked on the caller's goroutine (43870d3) | 1,087, 1,453, 1,260 |

## Coordinator or replacement owner

Commit 9ffbff5 sends all reads of a lost shard to one member, which keeps each range in a sparse file and serves it with
sendfile. Repair does not reuse the ranges. Both versions ran in turn on one 2.4 GB cluster, with caches of 1%.

| Traffic | Figure | Coordinator | Replacement owner |
| --- | --- | --- | --- |
| Uniform, 0.15 reads per photo | Shard bytes | 1.52 | 1.52 |
| Zipf, 0.15 reads per photo | Shard bytes | 1.13 | 1.14 |
| Uniform peak, 3 to 6 reads per photo | Reads/s | 8,157, 10,416, 13,382 | 11,129, 15,719, 16,670 |
| | Shard bytes | 1.49 | 1.08 to 1.15 |
| | Reconstructions, busiest server to mean | 1.6 to 1.8 | 3.2 to 3.5 |
| Zipf peak | Reads/s | 10,237, 13,412, 14,638 | 14,060, 14,556, 16,626 |
| | Shard bytes | 1.12 to 1.14 | 1.06 |

The replacement owner wins once each lost photo is read several times. At 3 billion photos and 120,000 reads/s, an hour
is 0.14 reads per photo. There it saves nothing, doubles the reconstructions of the busiest server, and writes each one
to disk. We kept the coordinator.

## One viral photo

One photo of 1.2 MB gets 90% of 5,000 reads/s. The slow owner is stopped for 90 ms of every 100, so it answers probes and
the hedge budget runs out. f545fce lets readers spread such a photo over the members' caches. p99 in ms:

| Owner | Before | After |
| --- | --- | --- |
| Slow | 6,480, 7,690 and 6,535 of 20,000 reads fail | 41, 93, 80; none fails |
| Paused (300 KB, 6,000 reads/s, one run) | 237 | 20 |
| Alive | 9, 163, 71 | 266, 48, 287 |
| Killed | 23, 30, 10 | 168, 371, 38 |

We kept it because it removes failed reads. It is slower with a live or a killed owner when all servers share their
cores, and we have not found out why.

### Spreading only after a stall: rejected

Spreading starts at 2 calls in flight, so it also runs in a healthy cluster. Commit ba1fd4c spreads only for 2 s after a
read of the photo took 16 times the median of other photos' reads. We alternated both on 10 cores of a busy machine. The
viral photo got 90% of 3,000 reads/s, and its owner became slow after about 4 s. No read of that workload failed.

| Figure | At 2 calls in flight (kept) | After a stall |
| --- | --- | --- |
| Live owner: server CPU seconds in 4 s | 14.0, 14.1, 14.5 | 11.7, 14.2, 13.3 |
| Live owner: p99 of the worst of the first 3 seconds, ms | 22, 31, 35 | 13, 58, 91 |
| p99 of the fourth second, in which the owner becomes slow | 17, 22, 24 | 213, 240, 22 |
| p99 of the whole run | 24, 26, 27 | 91, 64, 48 |
| `healthy_reads`, Zipf, per second | 11,117, 14,467, 15,481 | 14,594, 16,072, 13,324 |
| The same runs: server CPU divided by driver CPU | 1.18, 1.34, 1.36 | 1.36, 1.37, 1.25 |
| Reconstructions in 3 s at the healthy Zipf peak (one run) | 53 | 40 |

A stall is known only when its reply arrives, and by then hundreds of reads wait at the owner. At the Zipf peak reads
stall often enough to be spread anyway. The rule saves up to 16% of the CPU with a live owner, but doubles the p99 or worse.

## Large photos beside slow disks

In [the audit](release-audit.md), 4 reads of 4.8 to 6 MB took 2.0 to 2.9 s. Such reads otherwise took about 0.03 s, and one uncached read
of that size at 2 MiB/s takes 2.3 to 2.9 s. Neither the reader nor the decoder hedged a record over 4 MiB, so one slow owner or source set the
time. The ranking of sources does not see such a disk, because a reply's header precedes its `sendfile`. The logs do not show which server
each of the 4 waited for, or whether a faster source existed.

| Option | Assessment |
| --- | --- |
| Raise the 4 MiB limit | Not built. It moves the problem, and allows 5 copies in flight |
| Hedge within the budget | Not built for the reader. One reconstruction of 6 MB takes the whole burst, and 600 MB of reads refill it |
| A delay that grows with the size | Not enough alone: a client on a 100 Mbit/s link would duplicate every photo over 7 MB |
| Progress alone | Not enough alone: a coordinator and a local read show none until they finish |
| Both, after the 600 ms stall timeout, with at most 2 hedges in flight | Chosen. The refusal of the first hedge carries the size |

We limited the reads of one rack's 4 servers, of 20, to 2 MiB/s with the block I/O controller, killed 0, 1 and 4 servers of another rack, and read
photos of 6 MB one at a time. Each read followed an eviction of the slow servers' files from the page cache. Both versions ran 3 times, side by side,
each time with a new random placement. These are the reads whose owner was slow or dead:

| Fast members | Before | After |
| --- | --- | --- |
| At least 10 | 26 of 28 over 2 s; the slowest 4.15 s | 0 of 63; the slowest 1.67 s, and most 0.6 to 0.9 s |
| Fewer than 10 | 8 of 9 over 2 s; the slowest 3.04 s | 3 of 14; the slowest 2.87 s |

The second row shows no gain: a slow disk must deliver the whole range, so its fast reads probably found the photo in a cache.
In an earlier run, beside other clusters on the same cores, one read with no server dead took 2.01 s. We did not trace it. The decoder finds slow
spares one after another, each in 0.2 to 0.4 s, which leaves little slack.

What it costs, by calculation:

- A reader whose own link gives a transfer under 8 MiB/s cannot tell that from a slow disk. It then receives up to 3 copies, and holds up to 3 buffers,
  which the HTTP memory budget counts as one.
- A decoder may request all 14 ranges, and is admitted for 10.
- A transfer that keeps 8 MiB/s is never hedged, so a photo over 16 MiB can still take more than 2 s.

The HEAD that took 2.01 s was not a slow path of its own. The 43 reads sent to that server in those 2 s had a median of 295 ms, including
those of deleted photos, against 5 to 58 ms on the other reachable servers. Its backlog cleared at once, with that HEAD. Its log shows only scrubs and
dropped files. A starved machine fits, but we have no CPU samples of those seconds, and changed nothing.

### The progress counter retained photos

After that change, `TestPhotosReadBackBeforeDuringAndAfterSealing` failed in 2 of 4 suite runs, with a 64 MiB read of 2.2 or 2.3 s. Wrong guesses: a busy machine,
the new hedges, and the early refusal of a lease. Logging showed no hedge, reconstruction or refusal. A pooled connection kept its last call's
counter, which shares an allocation with the result of a recovery, so each idle connection could retain a whole photo.

Two copies of the test ran at once, on 4 cores each. The slowest read of each of 4 runs, in ms:

| Build | Runs |
| --- | --- |
| Before the hedges | 494, 629, 704, 730 |
| With the retained counter | 892, 995, 2,306, 2,570 |
| With it cleared | 496, 526, 567, 577 |

## When a tree pays

Same set-up as in job-pacing.md; worst 10 s p99 in ms, single runs.

| Tree from a transfer time of | 45 machines | Simulated links, 43 reads/s per server |
| --- | --- | --- |
| Never | 106, 102 | 62, 71, 82, 70 |
| 30 ms | | 52, 59, 79, 65 |
| 20 ms | 86, 78 | |
| 6 ms | 86, 111 | |

The threshold is 20 ms. At 77 simulated reads/s per server the links are full, and the tree gains nothing.

## The CPU of a bad day on shared cores

With 2 of 30 servers killed at half of b3288a9's peak, 8 cores are 95 to 98% busy in both builds, so the p99 is CPU queueing. We had taken two runs
with failed reads for a regression. The host is the likelier cause: in the runs below, reads failed in both builds while it took CPU away, and otherwise only in b3288a9.

Shares of all CPU in a `perf` profile at 10,000 operations/s, with the data in memory:

| Part | Share |
| --- | --- |
| The driver, with its client, its checksum and its comparison | 27% |
| Direct reads on the servers | 23% |
| Reconstructions, which are 5% of the reads | 25% |
| The Go runtime's monitor thread and scheduler | 9% |
| Polls, heartbeats, uploads, deletes and jobs | 11% |

The kernel's copies and TCP work are half of the total. No function of the product has more than 2.2%.

Each row is three runs of 11 s of faults at 11,247 operations/s, in turn on an otherwise idle machine. The host took CPU away during the second
round, in which every row failed reads, so it is left out.

| Variant | Server µs per read | p99, ms | Kept |
| --- | --- | --- | --- |
| b3288a9 | 485, 541 | 92, ∞ | |
| 2c70247 | 456, 477 | 48, 258 | |
| Compact messages for reads and ranges, and stacks grown before the call | 439, 465 | 26, 187 | Yes |
| The same, and streaming decode (2771b01): each range is added on arrival, and its buffer reused | 433, 446 | 31, 62 | No |
| The same as the third, and coordinators never decline | 437, 455 | 38, 42 | No |
| The same as the third, and raw `cachestat`, `pread`, `fstat` and `sendfile` | 596, 446 | ∞ while the host took CPU away, 89 | No |

- The two kept changes ran only together. In the profile, CBOR fell from 3.9 to 2.5% of all CPU, of which the rest is polls and heartbeats, and stack growth from 2.1 to 1.8%.
- Streaming decode saves 1 to 4%, which is within the noise. Its coefficients fix the 10 sources, so one late source costs 10 more ranges instead of one. On cold disks that is the scarce resource.
- Raw file calls gain only for cached photos, and let a hung disk stop the process.

## Other trees

45 [simulated servers](congestion.md#method) with 3 killed, at 50 reads/s each. The figures are the p99 of 10 s in ms, for three seeds. The healthy p99 is 29 to 31.

| Variant | p99 |
| --- | --- |
| One decoder, without its window of 1 MiB | 111, 131, 86 |
| One decoder | 72, 86, 71 |
| **Three groups of three, from 20 ms** | 70, 80, 65 |
| The same from 6 ms | 69, 84, 64 |
| Two groups | 72, 93, 66 |
| Groups of 3, 3, 2 and 1, which need 4 transfers in a row instead of 5 | 64, 79, 61 |
| A binomial tree, with groups of 5, 2, 1 and 1 (6b6721f) | 67, 83, 65 |
| Three groups, pipelined in parts of 128 KiB, 2 in flight | 72, 91, 68 |
| Two groups, in parts of 64 KiB, 3 in flight | 296, 95, 85 |
| A chain in parts of 64 KiB, 8 in flight | 1,017, 479, 200 |

**Wrong guess: that the depth of the tree sets the p99.** The best shape gains 6%, which is about the difference between two runs. Pipelining by separate requests loses,
because every part has its own sources' delays and its own fallback. With groups of 3, 3, 2 and 1, no declines, no hedges, twice as early hedges, a third of the window
and coordinators chosen only by their estimates each stayed within 10%.
