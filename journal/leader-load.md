# The leader's memory, CPU and failover

## Problem

At 1,000 servers and 100,000 volumes the leader peaked at 1,468 MB, took 2.0 cores in 21,000 moves and 2.9 in 28,000
repairs with jobs of 1 s, and failed over in 4.98 s (scaling.md). The targets are 1 GB, 1 core and 5 s.

## Gains seen in heap profiles and a microbenchmark

| Change | Before | After |
| --- | --- | --- |
| The usual report (one shard, no log) is stored without pointers | 287 MB in 1.5 million objects | 138 to 167 MB in 100,000, which the collector does not scan |
| Targets are chosen by rack index, with reused buffers | 106 to 111 µs per choice | 20 to 21 µs |
| One heap holds the wake times, in place of a timer per volume | 23 MB of goroutine descriptors after a recovery, plus their stacks | None |

Three changes shorten a start or a failover. I did not measure them separately.

- A starting server sent its whole inventory to every master 10 times a second until one was the leader, and each master
  decoded it in order to refuse it. It now sends an empty delta until a leader asks.
- A server whose heartbeat had waited for the election then slept for as long again, up to 1 s, before it sent its inventory.
- A new leader marked a volume for planning with each of its 14 reports, a third of the work under the scheduler's mutex.

## Gains of single changes

Each row is one run of `Masters` that differs from the reference in one setting. The reference has all changes except
the start limit and the heap of wake times. Failover varies by about 1.5 s with the random election timeout.

| Alone on 32 cores | Moves | Repairs | Peak at cold start, after failover | Failover |
| --- | --- | --- | --- | --- |
| Reference | 51 s, 0.62 cores | 29 s, 1.14 cores | 587, 528 MB | 3.0 s |
| `GOMAXPROCS` fixed at 32, not following the load | 49 s, 1.35 | 28 s, 1.66 | 656, 570 MB | 3.7 s |

| Six runs at once, each with its 1,000 servers on 5 cores | Moves | Repairs | Peak at cold start, after failover | Failover |
| --- | --- | --- | --- | --- |
| Reference | 50 s, 0.62 cores | 29 s, 0.99 cores | 642, 537 MB | 4.8 s |
| A fence does not wait for others to the same server | 50 s, 0.76 | 29 s, 1.11 | 641, 543 MB | 4.8 s |
| Cycles at most 50 ms apart, not 200 | 48 s, 0.71 | 27 s, 1.08 | 636, 540 MB | 5.1 s |
| A placement is pushed to 2 members, not 1 | 53 s, 0.65 | 30 s, 1.03 | 586, 547 MB | 4.4 s |
| All inventories are requested at once, not 32 | 50 s, 0.61 | 29 s, 0.96 | 785, 718 MB | 4.9 s |
| At most 400 jobs start per second | 56 s, 0.58 | 60 s, 0.56 | 642, 541 MB | 4.3 s |

## The start limit saves no work

After the other changes the profile is flat, and a repair costs about 1 ms: 28 reports, 13 fences, 2 pushes and a job.
1,024 jobs of 1 s thus still take a core, and shorter jobs would take more. The limit halves the rate of such repairs.
Jobs of 24 s start at 43 per second, or 85 if all are urgent, so it does not slow real shards. The longer cycle adds
0.1 s to such a job on average, by calculation.

## Wrong guesses and methods

- I suspected the concurrent inventories of most of the peak. They are 140 to 180 MB of it.
- The benchmark decoded every map delta 1,000 times in one process. On 6 cores that starved the heartbeats, and the leader
  repaired servers that it believed dead. Each distinct delta is now decoded once, which also accounts for part of the shorter starts.
- On 6 cores of an overloaded machine, the same code took 1.0 to 1.1 cores and failed over in 7 s. A failover costs the new
  leader 6 to 9 CPU seconds, so a master needs several idle cores.

Not tried: a hand-written decoder for inventories, and creating volumes before every sealed one is planned.

## Large photos

With one upload of 22 to 66 MB in flight, a server reached 701 MB. The heap profile showed over 300 MB of idle buffers: a
`sync.Pool` keeps one per processor and size class, and the collector doubled that as live heap. Buffers above 4 MiB are now
pooled through weak pointers, and the same run peaks at 288 MB. Its fill took 13.6 s before and 12.4 s after, and its reads 2.7 s both times.

## Moves and repairs before paced epochs

`BenchmarkMasters`, as recorded in ce5bdc0, before [the leader's window](epochs.md#the-leaders-window). Jobs took 24 s (3 GB at 1 Gbit/s) in the first
10 s of an event, and 1 s in the rest. The ranges cover three runs, and all four runs shared one machine of 32 cores.

| | 300 servers, 30,000 volumes | 1,000 servers, 100,000 volumes |
| --- | --- | --- |
| 21,000 moves: the first 10 s | 0.16 cores | 0.27 to 0.30 cores |
| The remaining moves | 116 s at 0.44 cores | 55 s at 0.58 to 0.62 cores |
| About 28,000 repairs: the first 10 s | 0.35 cores | 0.38 to 0.39 cores |
| The remaining repairs | 47 s at 0.54 cores | 60 s at 0.57 to 0.58 cores |

The moves follow a cold start, so they include fencing. The limit of 400 job starts per second set the pace of the 1 s repairs.
Without it they took 29 s at 1.1 cores.
