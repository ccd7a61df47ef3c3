# K15: stalled HTTP clients fail other reads

**Found by** the project's own workload `stalled-readers` ([unanswerable reads](../unanswerable-reads.md)).

**Cause.** A server fetches and verifies a whole photo before it can see that its client reads nothing. So 1,500 requests for 2 MB are 3 GB of work,
in one queue with the other reads. An evicted client that reconnects repeats it. The others get 503; no data is lost and no answer is wrong.

**Test.** `saturation.TestStalledHTTPClientsFailNoOtherRead`, an expected failure: 133 of 221 other reads through that server failed or were late.

**Built and left out.** While its read slots were full, the HTTP API first read a photo's header, and then fetched at most 4 MiB at a time, the smallest photos first. In simulation:

| Case | Without | With |
| --- | --- | --- |
| The test: other reads of 221 that failed or were late | 128 | 0 |
| The same, but the stalled clients request photos of the mean size, 300 KB | 125 | 71 |
| The test of [K17](K17-overload-outlasts-the-load.md): missed reads of about 1,400 | 0 in most runs | 383 and 592, in 2 runs |

So it helps only against larger photos, and makes an overload outlast its load. A fixed byte limit would also cap the throughput beside slow disks or distant servers.

**What remains.** A stalled client that shares its address and its photo sizes with the others looks like them until it has been served, so no order of the queue favours the others.
A fair queue per client address, which was not built, would help only against clients with few addresses of their own. Serving the newest request first
fails the backlog after a stall. More memory was tried earlier, and failed more reads.

## With the read planner

The windows do not tell these clients from others either. The test misses 170 to 203 of 221 reads, **more than before**. The likely cause is that no pool of slots bounds the reads that wait for memory.

## Fixed for large photos

During a surge, which is over twice the usual number of open downloads, the first request of an HTTP read allows only 1 MiB. A larger photo then waits for one of 16 or more slots of its size class.
Smaller photos pay nothing, and outside a surge no photo does. Photos of up to 512 KiB never held memory, because the socket takes them.

| Step | Missed reads of 221 in the test | Failed reads in `stalled-readers`, on a noisy machine |
| --- | --- | --- |
| Before | 170 to 203 | 0 or 1, with a p99 of 0.7 and 1.8 s in the worst second |
| A slot for the fetch alone | 71, 136 | |
| It is kept for 0.5 s more unless the client reads, and `CheckBacklog` is only for Go clients | 0 in 16 runs | 15, 17 |
| The newest waiter first | | 5, 11 |
| It is kept for 4 times the fetch, so a fast link is not throttled | 0 in 12 runs | 6 |
| The smallest waiter first | 0 | 0 in 2 runs, with a p99 of 0.4 s |

With a slot for the fetch alone, 16 photos kept 270 ms of queue on the link, and the requests for the sizes then overloaded the windows.

**The limit.** Stalled clients that request the sizes that others do, or photos of up to 1 MiB, are an ordinary overload: nothing tells them apart before they are served.
They can still fail the reads of their own size. A limit for each client address belongs in the proxy, which knows the addresses.
