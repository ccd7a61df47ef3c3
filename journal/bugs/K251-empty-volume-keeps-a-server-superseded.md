# K251: An empty volume kept a superseded server out

**Found by** a developer (a model), in a directed case for [K250](K250-unrelated-volume-keeps-a-server-superseded.md). A copy superseded a replica of a volume without uploads,
and was destroyed. The masters and the other replicas restarted. The original never resumed, although no volume might lack photos.

**Cause.** `check-stop` called the stop of a server without an inventory unsafe for every incomplete index, also for that of a volume that never took an upload.

**Fix.** The rules for incomplete indexes omit a volume with an empty index and no upload mark in any report.
The first version still counted needles, and seed 241044 then failed on a volume whose only upload was canceled.

**Cost.** None.

**Test.** The scenario `successor-is-a-replica-of-an-empty-volume` of `wholecluster.TestScenarios` and `lifecycle.TestStopOfAServerWithOnlyUnacknowledgedNeedlesIsSafe` fail without the fix.

The automatic reclaim, with these checks and their tests, was deleted with [K442](K442-originals-displace-their-copies.md).
