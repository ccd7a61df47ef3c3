# K222: a delete took 25 s to fail if dead members and failing disks together prevented its quorum

**Found by** a review of the docs against the promise of a failure within 5 s (a model). With 2 members killed and 3 disks frozen, a delete failed after 24.8 s, and a batch after 30 s.

**Cause.** A coordinator could not tell a dead member from its own broken link, which another coordinator would avoid. So the caller tried 5 coordinators, for 4.9 s each.

**Fix.** A repeated round names the members that do not reply to the coordinator, and its receivers probe them. A member that 5 receivers cannot reach either
counts like a failing disk. The same delete fails after 4.9 s, and the batch of 212 volumes after 5.2 s.

**Cost.** Two optional fields, and a few probes while a delete lacks its quorum. Members of earlier versions report nothing, so the caller then tries other coordinators as before.

**Test.** `journalsync.TestCoordinatorAddsToFailedDisksOnlyMembersThatOthersCannotReach`.
