# K1065: one pipelining connection made an idle node refuse most other reads

**Found by** an independent tester of the API (a model). **Fixed.**

**Symptom.** One connection pipelined `HEAD` requests, and others requested invented IDs with a timeout of 250 ms. Another client got 503 for 308 of 365 reads, while the node used 0.1 cores.
A read that was pipelined behind a download of over 2 s also got 503.

**Cause.** The time since a socket's last data counted as the node's queue, although the request had waited for its own connection. That held the reads at 16 slots. The invented IDs filled them, and their timeouts started the shedding.

**Fix.** A request's delay starts when its connection is ready for it, and reads and placements of volumes without a route take no slot. [Evidence of load](../load-evidence.md) has the design. The script now fails 0 of 398 reads.

**Cost.** An HTTP read looks up its route once more.

**Tests.** `transport.TestWaitBehindAnEarlierRequestOfTheConnectionIsNoQueueDelay` and `httpapi.TestReadOfAVolumeWithoutARouteStaysOutOfTheQueueOfOtherReads`.
