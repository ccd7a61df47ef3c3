# K12: with 4 members down and 5 without a lease, reads fail or are slow

Found by the project's fault tests. **Still open** on saturated cores.

**Cause.** A read passes the members without a lease one after another. Each cost up to 750 ms and a backoff of up to 225 ms, and no attempt started after 2 s.

**Changes.** A member's first `no_lease` costs no backoff. An untried member may be asked until 450 ms after the deadline. K10 bounds the wait for a hedge.

**Cost.** A read that cannot succeed asks more members, and may fail 450 ms later.

**What is left.** Without budget, a read passes one waiting member per 450 ms, so five whose syncs time out still exceed 2 s.

**Tests.** `router.TestReadPassesMembersWithoutALeaseWithNoBackoff`, and the expected failure `TestReadPassesFiveMembersWhoseSyncsTimeOut`.

**Rerun.** `TestReadsContinueWithFourMembersDownAndFourThatMissedAMove` on 4 cores. With 6 clusters at once, 9004693 and the new code each passed 24 of 24 runs. With 10 they passed 12 and 14 of 15. With 14, each passed 1 of 14.
