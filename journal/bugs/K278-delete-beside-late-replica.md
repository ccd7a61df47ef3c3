# K278: Deletes of omitted photos failed while the logs were kept for a late replica

**Found by** an independent tester of salvage and retirement (a model). 2 replicas returned on old disks, and the third stayed down. Each delete of a photo that only the third had failed, with 14 live members.

**Cause.** A delete accepted an ID that an incomplete index lacks only once the placement listed no replica. The fix of K24 keeps that list for up to 7 days.

**Fix.** It accepts the ID whenever the index is incomplete and no replica could answer for it. The tombstone matches only that exact ID.

**Cost.** During that wait, the delete of an ID that was never stored succeeds, as it did afterwards.

**Test.** `wholecluster.TestScenarios/delete-beside-a-late-replica` fails without the fix.
