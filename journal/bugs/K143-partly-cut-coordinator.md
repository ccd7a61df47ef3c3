# K143: every delete failed at a coordinator with a few broken links

**Found by** an independent tester of the fixes to jobs and deletes (a model). One disk was frozen, and the first coordinator could not reach 4 other members. The fix of K107 caused it.

**Cause.** The coordinator added the members that it could not reach to those that could not write, and told the caller to try no other.

**Fix.** Its error is final only if one of the two kinds alone has 5 members. Replies to polls tell them apart.
A first version used the polls of the last 10 s only, and still failed a delete 3 s after the cut. Those of the last 2 s must agree now.

**Cost.** If dead members and failing disks prevent the quorum only together, the caller tries further coordinators, and fails after more than 5 s.
A coordinator cannot tell that case from this one, and a slow failure is better than a needless one.

**Test.** `journalsync.TestCoordinatorDoesNotAddUnreachableMembersToFailedDisks` failed before.

**Reran** `delete_stops_at_partly_cut_coordinator.py`: all 5 deletes succeed in 6.9 s each, with 1 and with 3 frozen disks.
