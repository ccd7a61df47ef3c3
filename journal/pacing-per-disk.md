# Pacing that suits hard disks

[Later work](bursts-of-jobs.md) changed the size of a step, its transfers and the minimum rate.

## Problem

[The pacing](job-pacing.md) took a step's whole duration as its cost, on the server and again on each disk. A seek on any of 11 disks thus stopped the executor for 8 times as long.
Reads of 896 KiB spent two thirds of their time seeking. A model gave 1.7 MB/s per rebuild at 67 reads/s per disk, and the target needs 10 MB/s per disk.

## Disks (modelled)

`harddisk_test.go` runs the real pacer and scheduler in simulated time: 12 disks of 4 to 12 ms plus 200 MB/s, Poisson reads at 67/s each, and 4 rebuilds whose 44 streams take random disks.
The reads alone have a p99 of 62 ms. Each row adds to the one before.

| Change | Repair, MB/s per disk | Read p99, ms | Scrub, MB/s | Overdue scrub, MB/s and p99 |
| --- | --- | --- | --- | --- |
| Operations that adapt from 0.9 to 7 MiB, and a server's cost without its slowest steps | 4.9 | 71 | 1.8 | 13, 93 |
| A disk's cost omits the wait in the scheduler, and the reads' own service time | 6.6 | 73 | 2.5 | 16, 102 |
| **A job waits for a gap between reads** | 10.3 | 72 | 5.0 | 33, 84 |
| Repair gets 17% of a disk instead of 12%, and the server's cost is exact | 13.5 | 72 | 5.0 | 33, 83 |

The gap gained most, which we had not expected. An operation that starts on an idle device delays only the reads that arrive during it. Its duration is also that of the device alone, so its cost
is lower and its size can grow. The wait is bounded by 10 read times, because a busy SSD is never idle.

**The size adapts** so that an operation takes about 4 reads' time. A fixed 8 MiB would block an SSD for many times its read latency, and take 9 requests from a disk whose requests are capped.
The read time is a lower quartile, so that queueing does not enlarge the operations.

The kernel shortens one `FADV_WILLNEED` to the device's largest request or its readahead, so a large readahead takes several calls. Its end is aligned to its size. The 10 sources then miss in the same step
and wait together; by calculation, separate waits would use half of the disks' share.

## Servers

A step's cost must exclude the disks, and still show saturated cores and links.

| Option | Result |
| --- | --- |
| The foreground's socket delay alone | It is measured only on idle connections, and was mostly about 0.1 ms on saturated cores |
| Limit a step's cost to twice the lower quartile | No protocol change, but blind to the tail. With a larger share for cheap steps, 3 cores had a read p99 of 49 to 73 ms, against 9 to 19 at f728bdf |
| **Each reply reports its wait for the disk, and the step subtracts it** | Chosen. A server of f728bdf reports none, so jobs that use it run as slowly as before |

A first version started its average at the first sample, which includes opening connections, and weighted samples by 1/16. Slow steps are 400 ms apart, so a short repair never recovered. It now starts at a fixed cost, with a weight of 1/4.

Runs of whole clusters were too noisy to rank variants: the healthy p99 ranged from 2.3 to 10 ms. So one cluster switched its rule every 600 ms, through 7 repairs of a killed server.
It had 30 servers on 8 cores of a noisy machine, shards of 30 MB in memory, and 1,000 HTTP reads/s. Each row has about 5,000 reads.

| Rule | Rebuilt MB/s | Mean cost, ms | Read p90, ms | p99 |
| --- | --- | --- | --- | --- |
| No steps | 0 | | 2.1 | 3.8 |
| 128 KiB at 12%, as at f728bdf | 72 | 2.0 | 2.6 | 5.8 |
| The same, up to 25% for steps under 4 ms | 113 | 1.9 | 3.5 | 15.8 |
| 128 KiB at 25% | 116 | 2.4 | 4.1 | 10.6 |
| 256 KiB at 12% | 116 | 2.8 | 3.2 | 8.6 |
| 64 KiB at 12%; at 25% | 39; 64 | 1.5; 1.8 | 2.5; 3.2 | 7.5; 8.5 |
| 32 KiB at 25% | 45 | 1.4 | 3.1 | 8.1 |

We expected smaller steps to protect the reads. They do not: about 1.2 ms of a step is the fixed cost of its 10 calls.
**No rule gives 3 times the rate at the same p99 where 14 executors share 8 cores.** There the gain has to come from [the spread](repair-spread.md), so it exists for a disk, and not for a server of a small cluster.

The interval now grows with the square of the cost, as does the delay that a step adds to other work. It equals the old one at 3 ms, and is at most half or twice that. A rebuild on idle cores
and fast links gets 25%, and every job on busy ones gets half of its old share. The 3 ms is a compromise between the rows above, and was not tuned further.
Steps of 256 KiB while they are cheap look better than a larger share, and were not built: on a slow link a step already takes 20 ms.

A second run with steps of 256 KiB to 1 MiB met a busier host, on which the reads alone had a p99 of 15 ms, and ranks nothing.

Four runs of `bad-day/killed-uniform` at 4,000 operations/s had healthy p99s from 14 to 80 ms, so they rank nothing either. In the two quieter ones a rebuild's step cost 3.5 and 3.8 ms, a move's 1.2 and 1.6,
and a seal's 9 and 15. Repair at 39 and at 53 MB/s gave the same worst p99 of 21 ms. So on the bad day, jobs now get a little less than their old share, and a still lower one would gain little.

## Against f728bdf, on real processes

`test/repairbench` with 20 servers, shards of about 11 MB in memory and 300 reads/s, on 3 cores of a heavily loaded machine. One run each, so the p99s are indications.

| | Healthy p99 | A disk: rate, p99 | A server: rate, p99 |
| --- | --- | --- | --- |
| f728bdf | 6.2 ms | 10 MB/s, 5.4 ms | 13 MB/s, 78 ms |
| Now | 3.1 ms | 30 MB/s, 16 ms | 35 MB/s, 16 ms |

An earlier run of f728bdf on those cores rebuilt a server at 34 MB/s with a p99 of 19 ms, so the last column shows no gain. A disk is rebuilt 3 times as fast, but with a higher p99: 12 executors
share the cores where one did. That misses the target. These repairs last only 5 s, so the burst of new connections at their start weighs more than it would with shards of 3 GB.

## Capped disks, on real processes

`workloads/interference/cold-after-repair.json` at 700 reads/s: 18 servers with 200 device reads/s each, on 3 cores of a heavily loaded machine. One run each, of the commit before the pacing change and of that change alone.

| | Repair | Moves | Worst 10 s p99 |
| --- | --- | --- | --- |
| Before | 6 MB/s | 6 MB/s | 105 ms |
| After | 16 MB/s | 12 MB/s | 68 ms |

With 70 device reads/s and 600 reads/s, the degraded reads overloaded the disks in both: 567 reads failed before, and 68 after, and neither repair finished in 42 s. No real hard disk was measured.

## Memory

A job reserved 42 MiB for 3 unpaced stripes, so only 3 jobs fitted, and the others waited without progress until they failed. Each stripe now reserves its own size, which is 1.75 MiB beside reads.

## The job share

One percentage scales every interval. It travels in the heartbeat's response, so it reaches running jobs and the disks of servers that only serve as sources. A rate in MB/s was rejected, because it would not yield to the reads.
Below 25%, the wait at a saturated disk would reach the timeout of a request. A lowered share also extends the time after which a job avoids a source, or a slower copy would turn into a decode.
