# K891: a read at the end of an outage took up to 4.7 s to fail

**Found by** the history checker, after a total power loss, partition or pause. Fixed.

**Symptom.** In 6 total outages at 400 reads/s, 480 of about 7,300 failed reads took over 3 s. Those of the partition and the pause had started 1 to 2 s before its end.

**Cause.** A read's deadline moved for as long as its first search ran and any node replied. That rule is for a distant or busy client that has no route yet.
It also applied to reads with a correct route, whose search then waited for each returning server and found nothing new. Their queued attempts got another 0.9 s after it.

**Fix.** Only a read without a route moves its deadline. Any other waits for its first search until its expiry, 2.9 s after its arrival.

**A second cause.** With 9 of 20 servers down, 27 of 3,666 failed reads took 3 to 4.6 s on cores that were 40% busy. The masters had replaced members of their volumes,
and the first new route gave each read 2 s more. Now it does so only while 10 members respond, as the promise requires.

**What remains.** At the end of a total outage the cores are saturated ([K11](K11-reads-after-a-total-outage.md)). In a trace of 84 reads that then ended after 3 s, 63 had their original deadline, and the client process ran late.
The other 21 had no route, and waited for their first search. A distant client needs that time, and since K11 only a distant or busy one gets it.

**Tests.** `router.TestSlowSearchDoesNotDelayTheFailureOfAReadWithARoute` and `TestNewRouteWithTooFewMembersDoesNotDelayAFailure`, whose reads took 3.7 and 3.5 s.
