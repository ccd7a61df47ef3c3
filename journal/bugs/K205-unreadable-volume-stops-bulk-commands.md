# K205: One unreadable volume stopped get and delete

**Found by** a developer (a model) who followed the open leads. After 500 IDs of an unavailable volume, `get` and `delete` processed 0 of the 100 photos of healthy volumes, on each repeat.

**Cause.** 64 failures in a row counted as an outage of the cluster, and sorted input has the IDs of a volume together.

**Fix.** Each volume counts once toward that limit. After 64 failures in a row, the IDs of a failing volume fail without a request for `--timeout`, so they do not each wait. A resumed `put` uses the same rule.
A failure counts only if its request started after the last success: an independent tester of this fix (a model) saw `delete` stop although 2 of 3 lines succeeded, because the failures of concurrent groups end together.

**Cost.** If a cluster with fewer than 64 volumes fails during a run, the command reports each remaining ID instead of stopping.

**Tests** that fail without the fix: `TestUnreadableVolumesStopNoItemOfAnother`, `TestConcurrentFailuresBetweenSuccessesStopNoDelete`. On real processes, both commands now process 100 of 100.
