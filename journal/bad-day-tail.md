# The slowest 1% of a bad day

## Problem

On 300 [simulated servers](congestion.md#method) at 55 reads/s each, the healthy p99 is 31 ms. The targets are 3 times that
with 20 killed, and 5 times with 20 paused. In the first 5 s, one run each:

| Reads | Share of all | Of the slowest 1%, killed (p99 166 ms) | Paused (p99 317 ms) |
| --- | --- | --- | --- |
| The owner is up | 93.7% | 13% | 0.5% |
| A reader's first reads of a failed owner | 2.5% | 39% | 70% |
| Its later ones | 3.8% | 48% | 29% |

With paused servers the cause is discovery. With killed ones it is the reconstruction, at a median of 55 ms.

## Kept

Each row adds one change. A figure is the p99 of one run in ms, over 5 s after 4 s of healthy load, or 10 s after 10 s.

| Change | Killed, 5 s | Paused, 5 s | Killed, 10 s | Paused, 10 s |
| --- | --- | --- | --- | --- |
| None | 166 | 317 | | |
| An unanswered request or poll raises the reply delay | | 254 | | |
| Replies name the peers with late polls, which readers probe | 167, 152, 154 | 186 | 143, 144 | 160 |
| The half of the members with the higher poll delay coordinates last | 140, 142, 144 | | 121, 120 | 150 |

Over 10 s that is 3.9 times healthy when killed, **a miss**, and 4.8 times when paused. The first second is still 5 and 9
times, and the last three are 2.9 to 3.4 times.

The delay of a silent source had decayed, so coordinators preferred it. A reader gets one sample of each server in 2 s, so
its own ranking of coordinators did little at this size. A server's mean over all its polls has 100 samples a second.

The last rule lets more members cache one photo. With Zipf reads and caches on 150 servers, its prototype still gave 80 ms,
against 90 and 95. Cache hits were not counted.

## Not kept

150 servers, 10 killed, 5 s, each change alone. The baseline is 144 and 136 ms, and the prototype of the last rule 107.

| Change | p99, ms |
| --- | --- |
| A read or range borrows the idle connection of polls instead of dialing | 135 |
| An eleventh range for photos under 200 KB | 136 |
| Twice, and half, the ranges in flight | 160, 141 |
| Reply delay normalized by its sample count, with a half-life of 20 s, and both | 131, 139, 122 |
| Poll delay times the hash index plus 1, plus 3, and plus 8 | 146; 126; 107 and 138 |
| Members rank last from 1.25 times the median poll delay | 145 |
| The kept rule with 4,096 samples instead of 512 | 111 |
| For reference: readers know the servers with slow links, and never choose them | 86 |

On 300 servers over 10 s, preferring 5 members instead of 8 gave 109 and 112 ms, a gain under 10%. 4,096 samples gave 129 twice,
and both together 118 and 127.

The reference row meets the target, so a better measure of a server's capacity is the next thing to try.

## Polls per epoch

The first polls of an epoch cross. Each told its receiver that the sender gives grants, and so caused a second poll, although
the first was about to bring the grant. That grant now cancels the second poll. With 14 members on loopback, an epoch costs 182
polls instead of 259 to 284 (6 runs of 20 epochs each).

Polling only 9 peers would cost 126. It was not built: a silent one among them would delay the epoch's first lease by a timeout.

## Oldest job first

Not built. A server runs at most 4 ordinary rebuilds, so serving the oldest first ends each 1.5 job durations sooner on average.
By calculation that is 25% with the 8 jobs per server of a small test, and 1% with 300. A waiting job would also need steps to
keep its transfers from expiring after 30 s.

## Repeated reads

Steering did cost cache hits: with Zipf reads, `compare` gave 1.36 shard bytes per byte served, against 1.18 before and a target of 1.25.
Clusters differ more than the variants do, so four variants took turns on each of 4 clusters, 3 times for 2 s: 30 servers with 2 killed,
8 cores, 4 GB in memory, closed loop. The table has each cluster's median.

| Order of the coordinators | Shard bytes per byte served |
| --- | --- |
| Always steered | 1.18, 1.23, 1.15, 1.09 |
| Steered, but a repeated read keeps the hash order (kept) | 1.11, 1.11, 1.12, 1.03 |
| Steered, but a repeated read returns to its last coordinator | 1.13, 1.16, 1.12, 1.05 |
| Always the hash order | 1.12, 1.13, 1.10, 1.03 |

Reads per second did not differ beyond the noise. A first read is steered as before, so uniform traffic is unaffected. The
benchmark's readers share one process and so see all repeats; many small processes would gain less. The prototype's entries did not
expire, and the kept ones last 2 s. The next section limits the rule to delays under 100 ms, and to photos that fit the cache.

In an earlier run, beside builds on the other cores, one cluster fell to 1,447 reads/s for a few seconds, missed a bound, and recovered.
Its log was not kept, and 6 other clusters did not show it.

## A popular photo on a saturated owner

The failed reads that were sampled [on 300 machines](real-machines.md#open-problems) were of one photo per run. The simulation gives the same
error, "waited over 1s for the replies to earlier ones", when one reader adds reads of one 1.38 MB photo whose owner has a link of 60 MB/s.
That photo is most of the owner's bytes, but not of its requests, so it is not viral. Each read waited 600 ms for the hedge outside
the budget, although a coordinator had the photo in its cache, and the abandoned requests kept the owner saturated.

30 servers, 2 killed, 77 other reads/s each, caches of 128 MiB, 3 runs of 8 s. Misses are failed or late reads of any photo, of about 19,000.

| Version | Photo's p50 at 35 reads/s, ms | Misses at 50 reads/s | Misses at 80 reads/s |
| --- | --- | --- | --- |
| Before | 614, 614, 611 | 4, 0, 0 | 353, 319, 295 |
| The viral vote weighs bytes, and repeats ignore delays under 100 ms | 64, 61, 56 | 0 | 51, 29, 0 |
| The same, and a cached photo skips an owner with a delay over 100 ms | 60, 58, 55 | 0 | 5, 3, 13 |
| The same without the weighted vote | 104, 61, 87 | 0 | 2, 9, 1 |
| The same with 30 ms | 49, 54, 52 | 0 | 14, 8, 0 |
| The owner's delay must also be twice the coordinator's | 58, 116, 62 | 0 | 9, 17, 9 |
| The same with 100 ms, and 1 read in 8 asks the owner anyway (kept) | 144, 126, 128 | 0 | 0, 6, 16 |

The weighted vote adds nothing to the reader's rule, and would spread more photos in a healthy cluster. The factor of two keeps a distant
client, whose delays are all high, on its owners. Without the 1 in 8, a reader never returned to an owner that had been silent, which a test showed.
30 ms cost cache hits: 1.27 to 1.52 shard bytes per byte for Zipf reads on 3 saturated clusters. At 80 reads/s the photo needs 1.8 times its owner's link from the first instant, and some reads still miss the bound.

**Wrong guess: that a repeated read could ignore the delays altogether.** With a killed owner and a slow first coordinator, that gave 133 misses
at 50 reads/s, where there had been none. The kept rule has none either, but that photo's p99 is 835, 357 and 885 ms, against 405, 509 and 403.

The rule needs a cache that can keep the photo. With the 2 MiB caches of the runs on 300 machines, a photo over 1 MiB gains nothing: a prototype
had 374 misses at 80 reads/s. The rule has not run on 300 machines.
