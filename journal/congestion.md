# Congestion: steer and limit by reply delay

## Problem

On [real machines](real-machines.md), hedges cost a quarter of the peak, a bad day raised the p99 8 to 18 times, and an
overload sustained itself. The server process used under a fifth of a saturated core. The queues were in the kernel's
network path, where neither admission nor the 500 ms socket check sees them.

## Method

`test/saturation` runs the real reader, transport, photo service and leases in simulated time. Each machine has one
first-in, first-out resource: 80 µs per packet and 120 MB/s, or 60 MB/s on every fourth server. Photos average 300 KB and
are read uniformly, by one reader per 3 servers. There is no disk, cache, upload, repair or packet loss.

With the old code it shows all three symptoms. Each figure below is one run on 30 servers, and rates are per server.
Runs of one version differ by about 15% in p99.

## Bad-day latency

Each change alone, with 2 servers killed at 55 reads/s. The healthy p99 is 33 ms.

| Change | p99, ms | Closed-loop reads/s, healthy | Kept |
| --- | --- | --- | --- |
| None | 458 | 114 | |
| No budgeted hedges | 203 | 148 | No: paused servers need them |
| Hedge delay limited to 1 s instead of 100 ms | 187 | 145 | Yes |
| A coordinator with a reconstruction in flight declines, up to 3 times per read | 263 | | Once per read |
| Sources ranked by reply delay | 572 | | Yes, see below |
| No hedges of ranges | 460 | | No |
| No probe of an address that is sending bytes | 515 | | No |
| Replies of up to 1 MiB to cancelled calls are drained | 668 | | Up to 64 KiB |

I had suspected probes and handshakes. The cause was the 100 ms limit: once the 97th percentile passed 33 ms, ordinary
reads were hedged, and each hedge slowed 10 servers. Until that was fixed, it hid every other gain.

Then, cumulatively, at 75 reads/s:

| Change | p99, ms |
| --- | --- |
| Hedge delay, and sources and coordinators ranked by reply delay | 180 |
| A reconstruction has 1 MiB in flight | 123 |
| Hedge delay of 4 instead of 3 times the percentile | 127 |
| One coordinator may decline | 113 |
| The reply delay averages 8 samples instead of 4 | 106 |
| Not kept: two declines, and less weight on the hash order, which both cost cache hits | 95 |

At 55 reads/s, ranking the sources lowered the busiest server from 83% to 70% at the same p99. Ranking the coordinators
lowered the p99 from 164 to 142 ms. The 1 MiB window costs a photo over 350 KB three round trips instead of one.

On 300 simulated servers at 55 reads/s, the final code fails no read. The p99 is 32 ms when healthy, 145 ms with 20 servers
killed and 253 ms with 20 paused, which misses the targets of 3 and 5 times ([later changes](bad-day-tail.md)). The closed-loop rate is 140, against 151 on 30 servers.

## Recovery

With 2 servers killed, readers offer 450 reads/s for 3 s, and then 55 again. The table counts failed or late reads, of about 6,600
per column.

| Version | 0 to 4 s after the burst | 4 to 8 s | 8 to 12 s |
| --- | --- | --- | --- |
| Old code (600 reads/s for 4 s) | 3,048 | 2,460 | 3,962 |
| Hedge delay alone | 1,302 | 1,530 | 1,951 |
| Drained replies and bounded dials alone | 1,419 | 1,881 | 2,523 |
| Reconstruction share of 1% instead of 6% alone | 1,560 | 707 | 497 |
| Hedge delay, ranking and a prototype of the congestion window | 113 | 0 | 0 |
| The same with drained replies and bounded dials | 59 | 0 | 0 |

Deep queues make live servers look silent and cost leases, and both turn one transfer into ten. Making the resulting
timeouts cheaper did not break that loop; keeping the queues short did. A client admits a call while its calls in flight
to the address, times the reply delay, stay under 1 s. A fixed limit per address would not fit both one busy reader and
a hundred. A limit of 300 ms, or the smaller share, changed the goodput at 280 reads/s by under 10% (175 and 200 against 188).

At first a read kept its slot in the process's own window for the whole hedge delay. Freeing it after 100 ms again raised that
goodput from 188 to 230, with the smaller ranges window in between, and the misses in the first 4 s after the burst from 116 to 1,460.

The congestion window admits one call per process in any case. It therefore cannot protect a server from thousands of processes with
one read each, and the failure budgets of [overload.md](overload.md) remain for that case, which is not measured.

## One shared machine

Two alternating pairs of `bellbench compare --measures overload,bad_day_killed --popularity uniform --dataset-gb 1` on 7
busy cores are inconclusive, because the 2 s sample of the peak varied twofold. Steering cannot help servers that share their cores.

| Version | Peak reads/s | Goodput at twice the peak | Failed reads in the bad day at half of the peak |
| --- | --- | --- | --- |
| 836e3b9 | 6,355, 7,998 | 9,074, 9,172 | 0, 0 |
| With these changes and cheaper system calls | 8,785, 14,371 | 8,867, 9,730 | 0, 9,177 |

## A peer that does not reply

The window used the delay of earlier replies, which a paused server does not raise. With all servers paused, a client sent them every read, each on a new connection.
The servers refused that backlog when they resumed, and its delays then closed every window. A special case ignored the delays of requests that span a long silence,
and did not end the failures.

The window now also counts the time for which requests have had no reply, as the estimate already did. A paused server gets the square root of one second's requests,
32 of 3,000 in the test, and the special case is gone. A wait for the window of a silent peer ends as unreachable, because an overload would stop the search for another route.
The larger cause of those failures was [the CPU that blocked reads used](unanswerable-reads.md), which was fixed first, so this change has no gain of its own in failed reads.

## The wait for the window ends with the read's deadline

A call waited at most 1 s for the window, whatever time its read had left. That was wrong in both directions:

- **Too short** behind the backlog of an outage. [Reads failed](promise-check.md) with half of their 2 s unused.
- **Too long** after a wait for admission. A client with up to 8 cores has 128 slots, so in an overload its reads waited 1.5 s, then 1 s, and were served too late.
  The overload test failed on every such machine, with a goodput of 76%. We had only run it on 32 cores.

Simulated, with 14 servers and 128 slots per client, one run each. The first figure adds ten cases: all servers stall for 1.5 or 5 s, at five loads through clients or servers.
It counts the failed or late reads that started after the stall.

| The wait ends | Reads after a stall | Goodput per server at 4 times a peak of 178 |
| --- | --- | --- |
| After 1 s | 289 | 137 |
| 1 s before the deadline | 118 | 237 |
| **0.5 s before the deadline** | 88 | 261 |
| 4 times the peer's delay before it, at most 1 s | 130 | 257 |
| Twice the delay before it, at most 1 s | 103 | 226 |
| 0.5 s before it, and one fast reply resets the average delay | 298 | 261 |

The kept rule also gives an attempt that starts late half of its remaining time, so that a read that has passed several silent servers is not refused at once.
That lowers the goodput to 226. In the traced cases that still fail, the backlog saturates a link, or the leases have expired as well.
Serving the newest read first would only move the failures to the older ones, and would starve a closed loop, so it was not built.

On 8 reserved cores, d3ac425 and ae3465b in turn:

| Workload | Before | After |
| --- | --- | --- |
| `all-paused`, worst 10 s p99 in ms; no judged read failed | 3,064 / 3,113 / 3,179 | 2,392 / 2,277 / 1,909 |
| `cold-overload-2x`, reads over 2 s; goodput in % | 39 / 14 / 40; 97 / 103 / 109 | 2 / 7 / 5; 94 / 92 / 96 |
| `cold-overload-4x` | 30 / 15 / 7; 87 / 98 / 96 | 2 / 0 / 1; 109 / 101 / 100 |
| `overload-4x` | 0; 116 / 105 / 120 | 0; 111 / 90 / 106 |

On a busy machine, where the healthy p99 was already 223 ms, one run of `all-paused` with the change failed 5,692 reads.

## Partitions, packet loss and slow sources

Traces of [the promise check](promise-check.md) showed four more causes of failed or slow reads. Each fix has a unit test. None has a benchmark of its own.

| Cause | Fix |
| --- | --- |
| A lookup waited behind the reads in the window, and its search timed out first | Only calls that fetch a body use the window |
| After a partition, one request in TCP's retransmission backoff kept the window closed, and the estimate at the length of the partition | At the end of a silence, that wait is cut to 200 ms |
| Under packet loss, each stall of a transfer was short, and its rest seemed small, so it was hedged after 1.5 s or never | After two stall timeouts, its lag is its age |
| During a move between two slow disks the target was the next option, and its estimate prevented every hedge | A coordinator precedes a source that is known to stall |

Two first versions made the simulated stall of all servers worse, whose p99 is 0.86 s. Forgetting the whole wait opened the window to the whole backlog: 1.05 to 1.23 s.
Also postponing a read's first source gave 1.15 to 1.35 s, and failed reads in 4 runs of 8. The kept versions have 0.86 to 0.91 s.

## Open: a high estimate ends a refused read

After a refusal, the next attempt waits for 4 times its estimate, and the read fails at once if that passes its deadline. Beside 4 slow disks, reads thus failed after 0.5 s,
with fast members untried. We capped that wait at 0.9 s. The simulated goodput of clients at 4 times their peak of 179 then fell to 144, because every excess read asked
coordinators too, so the cap was not kept.

The next thing to try is the estimate. After 2 s without a sample, `median.addSample` takes the next one as the typical value, so one slow body can make every peer
seem slow. That cause is from reading the code, and is not measured.
