# K13: with 20% packet loss on 4 servers, reads took up to 3.7 s

Found by the project's promise check.

**Cause.** By the review, that of K10: a slow body raised the estimates, which delayed the hedge.

**Fix and cost.** Those of K10. The check of K90 also leaves a connection that is in its retransmission backoff.

**Test.** `router.TestHighEstimatesDoNotKeepAReadFromIdleMembers/owner_stalls`.

**Rerun.** The history checker found no violation in 5 rounds at 400 reads/s on 8 cores. Nor did it on 9004693 with that seed, so the run does not prove the fix.
