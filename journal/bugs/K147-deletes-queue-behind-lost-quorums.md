# K147: deletes waited behind those of volumes without a quorum

**Found by** an independent tester of the fixes to jobs and deletes (a model). With 5 of 16 disks frozen, half of 1,000 volumes lacked a quorum.
A batch with one ID in each of those failed after 9 to 15 s instead of 5 s. Deletes in the other volumes took up to 10 s, and none failed.

**Cause.** The coordinator's queue was first in, first out. A batch without a quorum stayed in the window for 1 s and shrank it to 4 batches, and its timeout began only at its start.

**Fix.** The queue notes which servers get rounds and confirm none, in any volume. A batch that needs servers with such a stall of 1 s takes no room in the window from the others.
It fails 4.9 s after its arrival, started or not, if the stall has lasted for 3.9 s. Slow members confirm something, so their deletes wait as before.
Starting all such batches was rejected: that is the load on the working members which the window prevents.

**Rerun.** 16 servers on 3 cores, with 1,100 volumes of which about 470 lacked a quorum. A new client's batch over those failed after 5.9 s, against 7.5 s before, and one over
the others succeeded after 4.0 s, against 4.8 s. The coordinator's 4.9 s exclude the route lookups and existence checks. Without a fault, the first batch took 0.6 s there.

**Limit.** A server with a working disk has no stall ([K267](K267-stall-of-one-disk-fails-other-deletes.md)). Volumes that lack a quorum only through such servers still wait in order.

**Tests.** `lease.TestVolumesWithoutAQuorumDoNotDelayOtherDeletes` and `TestStallThatEndsInTimeFailsNoWaitingDelete`. The first replaces an expected failure
in which no member answered for any volume, so that the delayed delete had no quorum either.
