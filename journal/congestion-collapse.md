# Congestion collapse: one signal, four rules

"Simulated" is `test/saturation`. Real-process figures are from a noisy machine. Each figure is one run.

## Problem

On 300 machines, a bad day at about the cluster's capacity failed 75 to 86% of the reads, until the end of the run ([K850](bugs/K850-congestion-collapse.md)).
Per server and second:

| | Healthy | Collapsed |
| --- | --- | --- |
| Direct replies | 142 | 36 |
| Coordinated requests; dead owners need 9.5 | 2.4 | 167 |
| Reconstructions | 2.6 | 14.5 |
| Failed barriers | 0 | 122 |

The priorities were inverted. A direct read costs 1, and fails once its polls wait 750 ms. A reconstruction costs 11, needs no poll, and had 16 slots however long
the queues were. So reconstructions kept the queues long, and each failed direct read became another one.

Every earlier defense is in the reader: windows, the budget, and the load of the members. With 150 readers that each send a server one read per second,
no window fills, and the estimates decay between samples. The simulation had one reader for 3 servers, which is why it never collapsed.

## Reproduction

30 simulated servers of 30 MB/s, 40 readers, 2 servers killed, and the paced steps of a rebuild. From 3 s after the kill, **every** read failed, at each rate from 18 to 32 reads/s per server.
At 32 it did so without jobs too. The machines are slow so that a run copies few bytes.

## The signal

`peertable.GetQueueingDelay` is the median round trip of datagram polls above the shortest reply of the same peer ([K960](bugs/K960-distance-counts-as-congestion.md)). A server has hundreds of samples per second, and a reader has one.

| Choice | Why |
| --- | --- |
| Only datagrams | The first version used all prompt calls. Those include `ReadRange` and `Sync`, so slow disks would have counted. **Without UDP there is no signal** |
| The base is the minimum of 1 to 2 minutes | In a collapse, the minimum of the last 4 s was 1 s, beside a median of 1.6 s |
| At most 4 times the excess over the minimum of the last 0.5 s | A longer route would otherwise count as queueing for 2 minutes. With 200 ms added at the kill, 5.0% of the reads of the next 3 s miss, and none later. Without the rules that is 4.2%, and with a minimum of 4 s it was 5.8% |
| It rises from 1 ms, by 6% per sample | The late replies of a paused peer are too few to move it. It needs 56 samples to reach 30 ms |

## The rules

| Rule | Where |
| --- | --- |
| The slots of reconstructions times the delay stay below 0.5 s, down to one slot | `admission` |
| A coordinator refuses a hedge whose lag is under 16 times the delay, from a delay of 28 ms | `photoservice` |
| A barrier that fails at a delay of over 100 ms is an overload, so the reader needs its budget for another attempt | `photoservice` |
| The interval of a rebuild's steps is at least the square of the delay over 6 ms, up to 3 s. That passes its minimum rate at 27 ms | `ioscheduler` |

Simulated, at 30 reads/s per server. The percentage of the reads that failed or took over 2 s, 0 to 3, 3 to 6 and 6 to 9 s after the kill:

| Rule | It alone | All but it |
| --- | --- | --- |
| None; all | 72, 100, 100 | 12, 0.8, 0 |
| Slots | 35, 19, 14 | 42, 47, 9 |
| Hedges | 56, 99, 81 | 12, 2.6, 0.2, at twice the p50 |
| Barrier | 72, 100, 100 | 3, 0.2, 0 |
| Jobs | 72, 100, 100 | 7, 7, 7 |

The rule of the barrier gains only deeper in an overload. On machines of 15 MB/s at 25 reads/s, the goodput is 16 to 19 with it, and 11 to 13 without.
At 100 and 200 reads/s, of which a machine of 30 MB/s could serve about 80, the goodput is 46 to 62. Without the rules it is 0 at 100.

Real processes with TLS: 30 servers behind `tbf` queues of 3 s, 10 drivers, 3% uploads, and at 8 s 2 servers killed and 5% of the shards moved. Failed reads in each 4 s from then:

| Links and load | Before | After |
| --- | --- | --- |
| 96 Mbit/s, 330 operations/s | 14, 87, 98, 99, 100, 100, 100% | 0.9, 0.2, 0, 0, 0, 0, 0% |
| 48 Mbit/s, 300 operations/s, cold clients | 100%; 62 and 99% before the kill | 15 to 25%, also before the kill |

## Tried and not kept

| Option | Result |
| --- | --- |
| A product of 1 s, as in a window | 14% missed at 25 reads/s, against 2% with 0.4 s, both before the rule of hedges. 0.25 s is a little better than 0.5 s at 30 MB/s, and equal at 120 MB/s. But it would take slots from slow disks and distant peers at a delay of 16 ms |
| A fixed delay above which hedges are refused | Hedges then hold the cluster at that delay, so it must be low, and a slow disk on a busy cluster would get no hedge. Comparing the lag solves both |
| A flag for hedges in the request | f728bdf refuses an unknown flag with a final error. `MaxDuration` now carries the lag of every hedge, and from `StallTimeout` on it is not optional. f728bdf takes those for optional too |
| No free hedges of ranges under congestion | No gain above the noise |
| Datagram polls for failing peers | Not built. With short queues few polls time out, and the goodput holds at 200 reads/s without it |

**Wrong guess:** that the repair was the cause, because the collapse began with it. It was only the trigger.

## What remains

- The signal follows the queues, so the jobs that start with a fault fail some reads in the first seconds on slow links.
- A refused read asks several coordinators. Those refusals are cheap, but each server gets about as many as it gets direct reads.
- One slot of the largest photos can still fill a very slow link.

## A step in the load

When 150 drivers stepped from 20,000 to 120,000 reads/s, a few failed reads for some seconds, with "over 1024 reads wait for replies". In the two runs with small photos,
those 8 drivers started their reads 16 to 118 ms late on average, against 0.3 and 1.1 ms for the median driver. So they lacked CPU time.
In a sample of `vmstat`, the host withheld 25 to 53% of it from 6 of them. The other 2 were driver 0, which also applies the faults and reads the servers' metrics.
The p99 of the other drivers rose too, and the share of dials and handshakes in that is not measured.
