# HTTP overload: an adaptive window on each server

[admission.md](admission.md) has replaced the mechanisms on this page.

## Method

16 servers on 2 cores, and a throwaway open-loop driver with raw sockets on 4 other cores of a busy machine. It started
every HTTP request within about 50 ms, so the queues were the servers'. Reads are uniform over 1,500 sealed photos of 300 KB
in the page cache, and are verified. Uploads average 100 KB. A run takes the peak from 3 s of a closed loop of 128, offers twice
that for 8 or 9 s, and then half. Goodput counts successes within 2 s, from the fifth second on.

## Result

The target is 90%. Rows with three runs on both sides alternated. The later build also has 17 minutes of unrelated commits.

| Goodput at twice the peak | Before | After |
| --- | --- | --- |
| Reads, keep-alive | 11%, 53%, 12% | 67%, 85%, 97% |
| Reads with `Bellstore-Time` | 38% | 91% |
| Reads, a new connection each | 13% | 86% |
| Uploads | 0%, also after the load fell | 96%, 84%, 93% |
| Reads of the Go client, whose window is unchanged | | 86%, 106%, 96% |

| Keep-alive reads | Before | After |
| --- | --- | --- |
| p50 of a success | 2.0 to 2.5 s | 0.33 to 0.39 s |
| p99 of a 503 | 2.1 to 2.7 s | 0.15 to 0.23 s |
| p99, 1 to 3 s after the load fell | 1.4 to 2.3 s | 5 to 52 ms |
| Peak RSS of a server; with uploads | 109 to 130 MB; 379 | 83 to 85 MB; 88 to 97 |

In the first 4 s the queue still absorbs the excess as a burst: goodput is 73 to 88%, and a 503 can take 2 s. In two of three
upload runs, the p99 of a 503 stayed at 1.9 s. No read was refused at 85% of the peak. At 4 times the peak, goodput was 66%.

## Cause

We suspected the accept queue, and that the 500 ms socket check covers only RPC. A goroutine dump showed the requests inside
the reader instead. Every server ran 128 reads, so the cluster had 2,048 in flight, or 0.6 s of work. Each read then passed the
100 ms probe delay and paid for a recovery goroutine, its timers and probes. Some servers lost their leases, and the waits in the
window and in the congestion window added up to over 2 s. Uploads had no window: 327 per server passed admission, and probes
and syncs timed out.

## Options

One run each. The peak varied from 1,900 to 3,900 reads/s between them, so the table gives rates.

| Slots per server | Queue after a refusal | Goodput, reads/s | p50 |
| --- | --- | --- | --- |
| 128 | 1.5 s | 335, 622 | 3.1, 2.2 s |
| 128 | 200 ms | 48 | 4.8 s |
| 16 | 1.5 s | 1,565 | 1.5 s |
| 16 to 128 | 1.5 s | 2,279, 2,369 | 1.2, 1.5 s |
| 16 to 128 (chosen) | 250 ms | 3,064 | 0.4 s |

A request over 100 ms removes a slot, and a faster one adds one if others wait. The size thus settles where the median is
100 ms, which a slow minority of members cannot move. A fixed 16 would cap a large server. The cost: a server whose
requests take 200 ms without any queueing completes only 80 a second. A Go client may be that distant, so its windows stay fixed.

## Remaining limit

With all traffic on one server that has one core, goodput is 57% with keep-alive and 35% with new connections. At 4 times the
peak it is 22% and 0%, and service returns within 2 s. From those rates, a 503 costs about 55 µs against 240 µs for a read;
in the profile that is mostly the kernel and `net/http`. A socket check would send the same 503, so we did not add one.
