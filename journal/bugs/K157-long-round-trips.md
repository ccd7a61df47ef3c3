# K157: At long round trips, 4 faulty members make reads miss 2 s

**Found by** an independent tester of the read fixes (a model). Fixed: see the last section.

**Cause, from traces.** A member that is cut from its peers held every read for 750 ms, and readers kept choosing it as a coordinator.
A reconstruction requested 3 ranges at a time, and so took 3 round trips, or 12 on new connections.

**Changes.** A member whose polls of 5 slots are failing refuses after 200 ms. A reader asks it last for 4 s after that.
A reconstruction also requests the bytes that the shortest recent delay keeps in flight.

**What failed.** Forbidding a coordinator to decline a late read saves 270 ms, but the backlog of a stall then overloaded the cluster with reconstructions.
Widening the hedges at a distance (K12) only exhausted the budget.

**Rerun.** 14 servers, a round trip of 100 ms, 100 reads/s, and 4 members cut from their peers 3 times: 1 failed and 45 slow reads before, and 0 and 12 (up to 2.6 s) now.
The simulation with 4 paused members has 6 to 8 slow reads, against 11 to 17 with the narrow window.

**Cost.** Uploads, listings and jobs on a member without a quorum also get `no_lease` sooner.

**What is left.** The first reads after the fault wait up to 675 ms for the owner, 270 ms for a coordinator that declines, and then for dials to the sources.
Spare capacity is judged by delays, so distance counts as load. A read also waits for a peer's poll in flight before its own, which costs up to one round trip.

**Tests.** `journalsync.TestSyncWaitEndsAfterOneRetryOfAFailingQuorum`, `router.TestLaterReadsAvoidCoordinatorsWithoutALease` and `TestDistantSourcesAreAskedAtOnce`.
`saturation.TestFourPausedMembersFailNoReadAtALongRoundTrip` was the expected failure.

## With the read planner

Still open then: 2 to 11 of 560 simulated reads take over 2 s, against 11 before. The test lengthens the routes of a running cluster, so the readers take the distance for queueing, and hedge after 900 ms.
The reconstruction then needs 1.1 to 1.3 s, because it finds each paused source only after 4 times a round trip. Lateness should count the distance once, and not 4 times.

## Fixed

The slowest of 560 simulated reads, in 9 runs of each version:

| Change, each on top of the last | Slowest read, s |
| --- | --- |
| None (2 runs) | Over 2, for 4 to 6 reads |
| The silence timeout counts the distance once | 1.8 to 2.3 |
| A range of over 516 KiB waits for no dial while the multiplexer is open | Up to 1.98 |
| Bytes that the distance keeps in flight are no reason for a tree | 1.3 to 1.6 |
| The last two without the first | 1.6 to 1.98 |

**Wrong guess: that lateness was the cause.** It is unchanged. The slow reconstructions waited for dials of 300 ms, in two waves, or were trees, which took 0.8 to 1 s:
a window-limited transfer had looked like a slow link.

The distance counts once only for a peer that has sent a byte within 2 s. Any other may need a dial, which takes 4 round trips and would pass for silence. In 45 runs of that version, the slowest read took 1.75 s.
