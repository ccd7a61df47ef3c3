# K10: beside 4 slow disks, a refused read failed with fast members untried

Found by the project's own checks, and traced by its review.

**Cause.** An alternative waited for 4 times its estimate, which one slow body can raise without a bound, and the read failed at once if that passed its deadline.
One refusal also counted as an overload of the cluster: every later attempt was optional, and no route search started.

**Fix.** After 450 ms, the next attempt starts whatever the estimates say, and is not optional. That is free while 10 members reply within 100 ms.
Otherwise it takes budget without a refund, which is what the rejected cap in [congestion.md](../congestion.md) lacked.
A refused read is reconsidered until its deadline, and searches for a route if its quorum is silent.

**Cost.** In an overload, a refused read fails at its deadline and not sooner. The simulated goodput of clients at 4 times their peak stayed at 265 reads/s per server.
Misses after a degraded burst rose from 120 to 140, in one run each.

**Not changed.** A refusal still rules out a reconstruction in the client, and a reconstruction asks each source once. The read then asks another coordinator.

**Tests.** `router.TestHighEstimatesDoNotKeepAReadFromIdleMembers`, `TestReadFindsNewAddressesAfterARefusal` and `TestRefusedRead*`.

**Rerun.** The history checker, with 5 rounds each of slow reads and slow writes, at 400 reads/s on 8 cores and with one seed: 11 failed reads and a slow one on 9004693, and none with the fix.
