# K15: stalled HTTP clients fail other reads (open)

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
