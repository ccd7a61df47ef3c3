# Reads in resumable ranges

Real-process figures are from a noisy machine, one run each. "Simulated" is `test/saturation`, on the fake clock.

## Problem

The whole photo was the unit of every attempt. So a hedge on a full link repeated the bytes that had arrived ([K406](bugs/K406-downloads-fail-over-a-slow-link.md),
[K731](bugs/K731-canceled-replies-filled-a-slow-link.md)), and one coordinator decoded a large photo stripe by stripe, and sent nothing until the end ([K16](bugs/K16-large-degraded-photos.md)).

## Decision

The first request is unchanged, and asks for the whole record. Only a recovery divides it, into ranges of 256 KiB, of which it knows the missing suffixes (`planner.Ranges`).

| Rule | Reason |
| --- | --- |
| A new attempt takes the last range on which nobody works. If there is none, it repeats the rest of the oldest one | A single slow transfer cannot tell a slow owner from a full link. A hedge for other bytes is right in both cases |
| A transfer ends at the first byte that another has delivered | Only the bytes in flight are wasted |
| An owner or a replica is asked for a whole run of ranges. A coordinator decodes one | A log yields only whole records |
| Beside a transfer, one range tests the coordinators. After it, or without a transfer, up to 10 run at once, shared among the reads of the process, and one per read while the members queue | They are one `Plan`, whose demand has a concurrency |
| The reader verifies the assembled record. If that fails, or a server refuses a range, it asks for the whole record as before | One fallback serves corruption and the servers of f728bdf |

Each range passes its own read barrier. Coordinators cache ranges, unverified. A corrupt one stays while it is read, and costs each such read the fallback.
`HEAD` of a large degraded photo decodes only the header.

## Options rejected

- **Always request ranges,** as the design proposed. A healthy photo of 2 MB would cost 8 requests and 8 barriers.
- **Hedge only an idle range.** An owner that sends 100 KB/s is never idle, and takes 2.6 s for one range.
- **Cancel the slower of two transfers after 50 ms.** At a long round trip the hedge is still in slow start, and would lose against a slow owner.
- **Verify the block checksums of every range.** That is a further seek on each source, for a rare fault.
- **A new method, or a range in the field that f728bdf ignores.** The first needs the same fallback. The second would cost the request ID.

## A full link

14 servers, and a client behind a router with a token bucket. Bytes on the link per byte of photo, and the goodput in Mbit/s:

| Link, queue and reads at once | f728bdf | Before | Ranges | Ranges and the longer deadline |
| --- | --- | --- | --- | --- |
| 10 Mbit/s, 100 ms, 1 of 2 MB | 1.39, 6.9 | 1.45, 6.6 | 1.12, 8.6 | |
| 10 Mbit/s, 100 ms, 4 | | 1.14, 8.4 | 1.03, 9.3 | |
| 10 Mbit/s, 400 ms, 32 | | 2.46, 3.9 | 1.07, 9.0 | |
| 10 Mbit/s, 20 ms, 32 | | 3.08, 3.1, 22 failed | 1.31, 7.3, 24 failed | 1.03, 9.3 |
| 50 Mbit/s, 400 ms, 64 | 1.20, 39.9, 2 failed | 1.27, 37.7 | 1.05, 45.7 | |
| 50 Mbit/s, 20 ms, 64 | 1.64, 29.2 | 2.04, 23.4, 4 failed | 1.06, 45.0, 11 failed | 1.03, 46.5, twice |

**Wrong guess: that ranges would end the failures.** Those reads waited for a window, a route or a lost packet, and had no byte to resume. So while the typical transfer that the process's own link
limits takes over 1 s, a read gets twice that time, unless a server has failed it. A call that its window sheds then joins the queue again.

The rule that 5 slow peers prove a full link stays. Without it each slow photo would be reconstructed. Its evidence now lasts while the link stays full, so a sequence of downloads tests it once.
At 5 KB/s per read, transfers are idle for longer than a stall, and a simulated link still carried 2.3 times the bytes.

## Large photos

Simulated. One photo of 8 MiB at a round trip of 40 ms took 2.27 s, and takes 0.88 s. With 64 reads of 5 MiB at once, on 12 live servers:

| Version | Other reads: missed, p99 | Large reads that succeed |
| --- | --- | --- |
| Before | 2, 1.4 s | 61 |
| Ranges as ordinary reconstructions | 160, failed | 59 |
| A coordinator decodes one at a time | 55, failed: the waiting ranges held its slots | 64 |
| **They take no slot** | 0, 0.45 to 0.6 s | 64 |
| Without the shared concurrency, as from 64 processes | 0, 0.5 s | 60 |

So the turns of a coordinator stay. The stripe size that followed the congestion is deleted, with its three constants.

## A healthy read

It sends the same bytes, and pays one atomic load per socket read. [Packet loss](bugs/K150-packet-loss-without-spare-members.md#after-the-multiplexer) adds one `getsockopt` per body on a host with BBR.
`router.BenchmarkRead` has 35 allocations before and after, of 130 bytes more. In four alternating runs it took 81 to 87 µs before, and 63 to 98 µs after. The first version of that `getsockopt` added 2 allocations.

## Checks

The history checker ran with photos of up to 6 MB, and found no wrong or failed read. One of 4.3 MB took 2.2 s beside slow links, in 14 rounds.
In a cluster of which half ran f728bdf, one of 3.9 MB took 2.1 s in a pause, with 97% of the cores busy.
A reader of f728bdf still asks for whole photos, which a new coordinator decodes in stripes of 2 MiB even while it is congested.
