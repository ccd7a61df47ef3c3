# Benchmark method

## Problem

nginx serves a 300 KB photo in about 110 µs of CPU, and the clients' CPU counts in our comparison. A load generator
that costs as much per read, or starts reads a millisecond late, hides the difference that it is meant to measure.
The same tool must also judge the promises without trusting the store, and be fair to SeaweedFS.

The figures here come from single runs on a 32-core virtual machine that other work was saturating. They decided
the method, and are not results.

## Verifying every answer

| Option | Outcome |
| --- | --- |
| Keep every photo in the driver | Not built: 8 GB per driver, and every comparison misses the CPU cache |
| Compare a CRC-32C | Not built: the store uses the same function, so a shared blind spot would pass |
| A 16-byte prefix and a window of one 2 MB random pool, derived from (seed, index) | Chosen: 7.8 µs per 300 KB (`BenchmarkVerifyPhoto`) |

The comparison is byte for byte, works for ranges, and needs only the seed on another machine. Each photo is
incompressible. Photos overlap each other, which would favor a store that deduplicates blocks; neither system does.

## Pacing

| Pacer at 2,700 operations/s | Median start delay |
| --- | --- |
| `time.Sleep` until each scheduled time | 531 µs |
| A timerfd read through the network poller (`BenchmarkPacerDelay`) | 83 µs |

An idle Go runtime waits in whole milliseconds. Spinning would be exact, but would take a core from the servers
and add it to the CPU per read. The remaining delay counts as latency, and the report shows its mean. That figure
was useful at once: a fault run with a p99 of 3.1 s had a mean start delay of 36 ms, so the driver itself was short
of CPU. The run still fails, because overload excuses nothing.

## What counts in a percentile

- Aligned 10 s windows can split a burst so that neither half reaches 1%. The worst window therefore slides by 1 s.
- At 50,000 reads/s, the bad day deletes a quarter of its dataset in a minute. Left alone, up to a quarter of the reads
  would become cheap not-found answers. A deleted photo keeps 1/16 of its reads, for the check only, and none enters
  a percentile or the read rate.
- A read through another reader follows each acknowledged write, because a stale answer is likeliest then.

## Judging failures without the master

Counting the shard files that exist would excuse the worst bug: a store that drops 5 shards by itself would be
"beyond its tolerance". The checker counts only shards that a fault made unreachable or corrupt, and that have no
other intact copy. Listings are 0.5 s apart, and each file's lifetime is rounded outward, so sampling can only
make the check stricter.

## History size

100 drivers at 120,000 reads/s record 7.2 million reads a minute. Sorted columns of varints under gzip take 4.7 bytes
per read with a million photos and exponential latencies, or 34 MB a minute. Evenly spaced starts cost almost
nothing; Poisson arrivals would be more realistic, and were not built.

## Fairness to SeaweedFS 4.18

The first version of the harness was unfair in three ways:

- It timed `weed shell` as a whole, so start-up and locking counted as seal and repair time. It now times the command alone.
- It reused the servers after `ec.balance`. They cache shard locations for minutes, so the next measurement could start
  with stale maps. They now restart between fault measurements.
- It drew the moved shards at random. One volume got 3 moves on top of the failures, and reads of it failed, which can make the
  p99 infinite. It now moves at most one shard per volume.

That version has no command that moves a chosen shard, so the harness makes the four gRPC calls that `ec.balance` makes.
Its shell exits with status 0 after a failed command, so the harness reads the error output, and checks on the disks that
no replica survived a seal. The peer gets 30 volumes where bellstore opens 15, so that its replicas cover the servers evenly.

bellstore's default repair delay of 5 minutes would keep repair out of a 10 s bad day. Both systems repair within it:
bellstore after 1 s, and SeaweedFS by `ec.rebuild` after its moves.

## Warm-up

`degraded_reads` was 2.2x SeaweedFS for uniform reads in the full run, but 6.5x for the Zipf reads that followed 2.5 s
later. The harness restarts bellstore for this measure, to shrink its caches, and opens 1,000 new readers. The uniform
sample began 0.5 s after that. SeaweedFS is not restarted, and had just served `healthy_reads`.

Repeating the sample shows the ramp. At 836e3b9, 3.5 GB on 4 cores, `--popularity uniform,uniform,uniform,uniform,uniform`, one run:

| Sample of 2 s | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Reads/s | 1,375 | 1,793 | 2,749 | 2,792 | 5,743 |
| Server µs per read | 1,898 | 1,422 | 1,017 | 1,035 | 513 |
| Driver µs per read | 889 | 694 | 398 | 345 | 173 |
| The servers' page faults since the previous sample, or their start | 266,000 | 106,000 | 118,000 | 57,000 | 41,000 |

Each server touched 86 MB for the first time. A reconstruction takes 11 buffers, and each size class had its own. We
suspect that such faults are unusually slow on this virtual machine, but did not time them. The readers also miss their
route caches and fetch the map, and the servers dial each other. It is not the disk: the servers read 0.6 MB from it. Repair
is disabled. We did not establish why an earlier 2 GB run had escaped the ramp.

Every system then got 6 s of unmeasured reads before the first popularity of each measure. That hides a real cost, so it
is stated here: a new process serves its first 1,000 or so reads at up to 4 times the CPU. Letting a request take a
larger free buffer (2cf593e) cut the faults of one fixed sequence of read phases from 14,800 to 11,700 per server.

6 s was too short for SeaweedFS. With a separate driver, its replicated reads rose from 8,200/s to 14,500/s only after 12 s, and
`compare` reported about 8,200. A test for a steady rate alone would stop on that plateau, so the warm-up now takes at least 8 rounds of 2 s, and
continues while the last 3 rounds are over 5% above the 3 before. The rounds are logged. One run on 8 cores of a busy machine, with 2 GB, gave
6,252, 3,943, 4,483, 5,299, 6,658, 7,047, 6,903, 5,460 and 6,109 reads/s: the old sample would have been the fourth.

## Failures of the peer

Two comparisons ended early after a bad day of SeaweedFS. At 46100da, its `ec.rebuild` failed in the second run. At eeffbf1, its master listed 29 of
30 servers after the first, in which 1,511 reads had failed. `compare` now lists such a failure and continues. Neither case has recurred to exercise that.
The published figures are from 77c89ba, the last comparison that was complete.
