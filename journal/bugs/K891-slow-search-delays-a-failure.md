# K891: a read at the end of an outage took up to 4.7 s to fail

**Found by** the history checker, after a total power loss, partition or pause. Fixed. No release had this cause.

**Symptom.** In 6 total outages at 400 reads/s, 480 of about 7,300 failed reads took over 3 s. Those of the partition and the pause had started 1 to 2 s before its end.

**Cause.** A read's deadline moved for as long as its first search ran and any node replied. That rule is for a distant or busy client that has no route yet.
It also applied to reads with a correct route, whose search then waited for each returning server and found nothing new. Their queued attempts got another 0.9 s after it.

**Fix.** Only a read without a route moves its deadline. Any other waits for its first search until its expiry, 2.9 s after its arrival.

**Kept.** The first new route still gives a read 2 s more, because the promised bound runs from the move. A read that learns of a move and then fails can therefore exceed 3 s.

**Test.** `router.TestSlowSearchDoesNotDelayTheFailureOfAReadWithARoute`, in which the read took 3.7 s.
