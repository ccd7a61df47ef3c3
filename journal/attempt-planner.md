# One peer table and one attempt planner

## Problem

A read was steered by three probe loops, two hedge policies, three failure budgets, a poll delay, a latency percentile, a median, and
separate rules for large, viral and cached photos. Each came from one experiment, and some opposed each other: a coordinator's overload reply
started another reconstruction for free, and the 2 s of retries began after a queue wait of up to 1.9 s.

## What replaced them

| Removed | Now |
| --- | --- |
| The suspect loop, the prober of slow requests, and the watcher's own probes | One probe loop per address, in the peer table |
| The percentile, the median and the outlier and stall factors | "Late" is 4 times the estimate of the alternative |
| The reader's rounds, the collector's states and the fan-out's batches | `attempt.Plan`, with a count, a window and a deadline |
| Budgets for read hedges, range hedges, lookups, hints and reconstructions without a lease | One budget. The last of these now depends on the typical delay |
| The limit of 4 MiB, and two expected transfer rates | A hedge states the size and the duration that it has planned for |
| Viral spreading, and stickiness to a caching coordinator | One ranking of a popular photo's holders |
| The poll delay in every reply | The peer's byte rate |

The router's fault tests pass unchanged. The unit tests of the removed types were replaced by those of `attempt` and `peertable`.

## Tuning

`test/saturation` in simulated time: 30 servers, 2 killed, 77 reads/s each, 5 s. Each figure is the p99 in ms of one seed, and runs of one
seed differ by about 15%. The old code gave 95, 116 and 158.

| Version | p99 |
| --- | --- |
| First version: ranked by delay times hash position, hedges planned for the mean size | 204, 227, 398 |
| Hedges 4 times later | 162, 182, 269 |
| The hash position weighs a tenth as much, and the estimate includes the size | 128, 167, 232 |
| The byte rate decays toward the typical one, and 8 times slower | 106, 127, 213 |
| The first coordinator may decline | 92, 111, 157 |
| Without the reported poll delay | 83, 96, 150 |
| Final: a hedge is planned for 4 times the mean size, and a peer that was known to be slow is late only when it stalls | 102, 98, 126 |

With paused servers the final version gave 120, 117 and 234, against 122, 159 and 204. At 43 reads/s it gave 62, 71, 82 and 70, against 71, 75, 109 and 74.
After a burst of 8 times the load, 118 reads of the next 6 s failed or were late in the first version, against 1,697 (one run each).

Wrong guesses:

- That good estimates would make declines unnecessary. Ten readers choose the same fast coordinator before any sees the effect.
  The decline stays, as `errcode.Busy`, so that it is no longer confused with an overload.
- That the mean size is the size to plan a hedge for. The reads that are slow are mostly the large ones, and their hedges cost the most.
- That the tenth best source could decide whether a reconstruction without a lease is safe. With 4 members down, one slow disk then failed reads.

## Copies before the failure

Not built as a push. A member's cache holds about 400 photos, and after a failure the first read of a popular photo makes the same copy.
By calculation, copies that are made in advance save one reconstruction per cached photo: under 20 in the benchmark, at caches of 1%.
The ranking of holders makes copies before a failure whenever an owner's estimate calls for them.

We then measured the most that a push could gain. On 45 [simulated servers](congestion.md#method) with Zipf 0.7 reads, the most popular photos were put into their
coordinators' caches for free, before 3 servers were killed. The figures are the p99 of 10 s in ms, for three seeds.

| Caches, as a share of the dataset | Empty before the failure | Filled with the most popular photos |
| --- | --- | --- |
| 1% | 66, 58, 77 | 60, 57, 76 |
| 3% | 60, 60, 76 | 58, 62, 75 |
| 10% | 46, 48, 56 | 48, 48, 57 |

The size of the caches matters, and their contents before the failure do not: only 1 copy in 15 is of a photo that the failure affects.

## Declined attempts are no turn

`TestReadsContinueWithFourMembersDownAndFourThatMissedAMove` failed 5 of 76 runs on a loaded machine, and 0 of 70 at b3288a9.
Traces showed that healthy coordinators declined their hedges. Each decline counted as a turn, so the read returned to its source,
which took 50 to 750 ms to fail again and doubled the backoff. Without those turns, 80 of 80 runs passed.

## Large photos around slow disks

`TestLargePhotoIsReadAroundSlowDisks` once took over 2 s on a loaded machine. A trace under a fake clock showed two waits that bought nothing.
The first hedge, which a coordinator refuses with the photo's size, counted as an overload and paused the next one for 450 ms. And each of the 3 stripes
started a tree on the same slow disks, and waited until it was late. A loaded machine looks like a slow link, so only there did every stripe choose a tree.

| Read of 6 MiB with 4 slow disks: median and maximum, ms | Before | With both fixes |
| --- | --- | --- |
| Fake clock, 400 runs | 1,671, 1,893 | 893, 1,177 |
| Loopback, 60 runs | 1,077, 1,114 | 625, 827 |
| Loopback, 10 processes on 2 cores, 60 runs | 1,410, 2,651 | 865, 2,091 |

The last row lacks the CPU that the bound assumes. The tests of the router and the photo service therefore run under a fake clock.

## Five members without a lease

`TestReadsContinueWithFourMembersDownAndFourThatMissedAMove` failed in 1 of 16 runs on a busy machine. Traces showed two causes:

- The owner took 750 ms to fail, and was asked again after two coordinators. A source that has stalled a read now waits for five.
- The members with a lease had refused the read's hedges, and so ranked behind all members without one. After a failure, such a refusal no longer counts.

With eight clusters at once on 6 shared cores, half of each build, 28 runs each:

| Change | Failed runs before | After |
| --- | --- | --- |
| The first | 4 | 2 |
| Both, while the machine was busier | 19 | 8 |

In the traces that we read of those 8, the CPU was short: attempts of a few milliseconds took half a second.
