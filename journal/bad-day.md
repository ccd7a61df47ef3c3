# The bad-day p99: pace repair by its own duration

## Result

30 servers and the driver on 10 cores of a busy AMD EPYC virtual machine, 2 GB in the page cache, uniform reads.

```sh
taskset -c 0-9 bellbench compare --bellstore BIN --weed WEED --measures bad_day_p99 --popularity uniform --dataset-gb 2
```

| Measure | bellstore | Reference | Target |
| --- | --- | --- | --- |
| `bad_day_p99` at 1,438 operations/s (7de36e6, one pair) | 4.0 ms | SeaweedFS 4.18: 200 ms, and 553 ms in an unpaired run | Met |
| `bad_day_killed` at 12,511/s (539237e, one run) | 14,949 reads refused | Healthy p99 of 6.3 ms | Missed |
| `bad_day_paused`, the same run | 6,334 reads refused | | Missed |

At half of our own peak no CPU is left: the degraded peak of that run was 12,916 reads/s, before any repair or move.
Zipf reads and 8 GB were not measured here. `workloads/bad-day.json`, cut to 8,000 photos and 30 s, passes on 2 and on
8 cores, with a p99 of 237 and 53 ms.

## Problem

At 2,700 operations/s on 12 idle cores, the p99 was 35, 20 and 36 ms. Seconds with reconstructions alone had a p99 of 4
to 5.5 ms. The second of the moves had 11 to 29 ms, and that of the repair 33 to 114 ms. The throttle counted bytes
written, so it let every server read 1.9 GB/s, and all servers started at once.

## Options

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Start a stripe every 20 times its duration, at a random phase (539237e; one pair on busy cores) | 44 ms | 20 ms | Yes |
| Reno instead of BBR, whose pacing timers were 7% of the profile | 35, 20, 36 ms | 27, 18 ms, and a run that timed out | No: the peak did not rise, and lossy links were not tested |

Two later runs with pacing gave 7.8 and 8.6 ms. A lower fixed rate would fit one machine only, whereas a stripe's duration
rises with the load on any CPU, disk or link that it uses.

The cost is a longer degraded period. Beside foreground work a saturated server rebuilds only 2 MiB/s per missing shard.
At half of our own peak that is a loss: unpaced, the backlog ended with the repair after 5 s, and 2 of 3 runs on idle
cores refused no read. Repairs of 3 or more shards are not paced.

The remaining slow reads are reconstructions of large photos, and short bursts in which many volumes change their epoch
and their members poll each other.

## A minimum number of processors: rejected

A lightly loaded server runs with `GOMAXPROCS=1`, so we expected a sync or a decode to delay its reads. We alternated
three minimums on 10 cores of a busy machine, with `--bad-day-rate 2000 --window-seconds 6`. The healthy p99 is that of the
second before the faults, and the CPU comes from separate `healthy_reads` runs on 1 GB.

| Minimum | Bad-day p99, ms | Healthy p99, ms | Server µs per read at the peak |
| --- | --- | --- | --- |
| 1 (kept) | 16, 25, 13 | 3.0, 3.8, 2.6 | 315, 410, 417 |
| 2 | 26, 27, 19 | 3.9, 3.8, 3.2 | 304, 432, 374 |
| 4 | 16, 36, 32 | 3.0, 3.8, 3.4 | 423, 454, 492 |

More processors did not lower the p99. Here 30 servers share 10 cores; a server with idle cores of its own is not measured.
