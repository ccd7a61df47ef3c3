# K89: a bulk delete over many volumes failed other reads

Found by an independent tester of load (a model). `bellstore delete -` with 16,000 IDs in 1,000 volumes failed 86% of the concurrent reads on 4 cores, and most of its own deletes.

**Cause.** All limits counted IDs, but a batch costs 14 journal syncs whatever its size, and a coordinator started every batch at once.
While any delete ran, the digests of the polls also differed, so each server queried every shared volume of every peer in each poll interval.

**Fix.** A coordinator runs the rounds of 4 to 32 batches at a time, by their latency. The others wait, before their timeout starts, and absorb the further deletes of their volumes.
Upload marks bypass that window. The queries that only search for a differing volume go round the volumes at about 1,000 per second and server.
The command and the client are unchanged, so the protection holds for any caller.

**Cost.** A member that has missed a tombstone or an epoch finds it in up to 18 s at 1,400 volumes, unless a read asks first. While deletes run, more uploads wait for a sync.

**Tests.** `lease.TestDeletesInManyVolumesLeaveNoBacklogOnSlowMembers`, `TestFullWindowMergesDeletesAndAdmitsUrgentOnes` and `TestQueriesAfterMismatchesAreBoundedAndReachEveryVolume` fail without the two bounds.

**Rerun.** The tester's script on 3 cores: all 16,000 deletes in 19 s. None of 6,647 reads failed, and the slowest took 1.1 s.
