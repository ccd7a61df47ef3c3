# K147: deletes wait behind those of volumes without a quorum

**Open.** **Found by** an independent tester of the fixes to jobs and deletes (a model). With 5 of 16 disks frozen, half of 1,000 volumes lacked a quorum.
A batch with one ID in each of those failed after 9 to 15 s instead of 5 s. Deletes in the other volumes took up to 10 s, and none failed.

**Cause.** The coordinator's queue is first in, first out. A batch without a quorum stays in the window for 1 s and shrinks it to 4 batches.

**Tried.** Nothing, for lack of time. The window protects slow members from a backlog, so a fix must tell a slow quorum from a missing one.

**Test.** `lease.TestVolumesWithoutAQuorumDoNotDelayOtherDeletes` is expected to fail.
