# K12: with 4 members down and 5 without a lease, reads failed or were slow

Found by the project's fault tests.

**Cause.** A read passed the members without a lease one after another. Each cost up to 750 ms and a backoff of up to 225 ms, and no attempt started after 2 s.
Without budget, a hedge passed one member per 450 ms, which suffices only for four.

**Fix.** A member's first `no_lease` costs no backoff, and an untried member may be asked until 450 ms after the deadline.
While 10 members reply within 100 ms, a read keeps as many timely attempts in flight as have stalled, so it starts 1, 1, 2 and then 3 or more.
A reader also asks a server last for 4 s after its `no_lease` (K157).

**Cost.** A read that cannot succeed asks more members, and may fail 450 ms later. A read that has stalled twice may cause two reconstructions at once.
On saturated cores the attempts still start one at a time, because more would deepen the overload.

**Tests.** `router.TestReadPassesMembersWithoutALeaseWithNoBackoff` and `TestReadPassesFiveMembersWhoseSyncsTimeOut`.

**Rerun.** Before the widening, `TestReadsContinueWithFourMembersDownAndFourThatMissedAMove` passed 24 of 24 runs with 6 clusters on 4 cores, and 1 of 14 with 14 clusters, as on 9004693.
