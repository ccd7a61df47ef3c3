# K265: a delete failed at a coordinator with 5 to 9 broken links

**Found by** an independent tester of request histories (a model). One server lost 6 links just before a batch of deletes, which failed although 13 members were healthy.
The fix of K107 caused it. K143 had fixed up to 4 links, and K224 the links that drop only large packets.

**Cause.** A coordinator that 5 members answered and that could not reach 5 others blamed the volume, so the caller tried no other.

**Fix.** An unreachable member counts against the volume only if 5 members cannot reach it, by the reports of K222.
A repeated round now names a member while its call is still in flight, so that the reports arrive before the timeout.
The tester's script failed 150 of 300 deletes before, and none after.

**Cost.** A few more probes while a round is repeated. Members of earlier versions report nothing, so beside them a delete that loses its quorum during
its rounds fails only after further coordinators have checked theirs.

**Test.** `journalsync.TestCoordinatorAddsToFailedDisksOnlyMembersThatOthersCannotReach/five_broken_links`.
