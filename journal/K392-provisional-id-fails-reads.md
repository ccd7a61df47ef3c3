# K392: One empty server makes new clients fail reads during a recovery of the masters

**Found by** an independent tester of the attempt at [K296](K296-new-cluster-on-a-reused-master-address.md) (a model), on real processes. No release has it.

**Symptom.** An empty server reached the new leader before the old ones. `get` failed, and a new gateway answered 503, for 6 to 15 s (4 of 4 runs).

**Cause.** The leader chose a provisional ID for the empty server, and the attempt made it keep that ID for 15 s. `handleLookup` serves only that ID's address book.

**Fix.** The attempt is undone. **Cost.** K296 is open again.

**Test.** `wholecluster.TestScenarios/masters-one-address-after-an-empty-server`, which fails with the attempt.
**Reran** the finder's script: the new gateway answered no 503 in 2 of 2 runs. In one of them the first `get` failed, 5 s after the old servers were started on loaded cores.
