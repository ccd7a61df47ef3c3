# K960: unequal distances counted as congestion

**Found by** an independent tester (a model), by reading the fix of [K850](K850-congestion-collapse.md). Fixed. No release had it.

**Symptom.** In a simulated cluster with 90 ms round trips between racks and none within a rack, idle links showed a queueing delay of 86 ms, for good.
Repairs made 55 steps in 4 s, against 353 when the racks' own links were as long. By the same signal, coordinators refuse hedges that lag less than 1.4 s, and run 5 reconstructions at most.

**Cause.** The delay was the excess of a round trip over the shortest one to *any* peer. One near peer made the distance of all others a queue.
The tests and the simulation had only equal distances, or a slow minority.

**Options.** 30 simulated servers of 30 MB/s, 2 of them killed, at 40 reads/s per server with no earlier load. The goodput in each 3 s:

| Base of a round trip | Goodput | Repair steps at unequal distances |
| --- | --- | --- |
| The least datagram of any peer (before) | 29, 34, 36 | 55 |
| The least datagram of that peer | 8, 22, 31 | 380 |
| The least reply of that peer, calls included (kept) | 28 to 32, 35 to 36, 37 in 3 runs | 307 to 375 |

**Wrong guess.** That datagrams suffice for the base. An idle server sends none, so after a step in the load each peer's first one has already queued.
Its idle polls are calls. A call may wait for a disk, but that cannot lower a minimum.

After 200 s without load, the goodput was 24 to 28, 34 to 35 and 36 to 37 before, and 25 to 30, 34 to 35 and 36 to 37 after, in 3 runs each.
Over 150 s of that overload, which outlasts the base's memory, both kept 36 to 38. At 100 reads/s, one run each gave 44, 52, 57 and 42, 49, 55.

**Limit.** If the routes to most peers, but not to all, become longer, the difference counts as queueing for up to 2 minutes. No real network was measured.

**Tests.** `peertable.TestQueueingDelayIsTheExcessOverTheDistanceOfEachPeer` and `saturation.TestUnequalDistancesDoNotSlowRepairs`.
