# K205: One unreadable volume stopped get and delete

**Found by** a developer (a model) who followed the open leads. After 500 IDs of an unavailable volume, `get` and `delete` processed 0 of the 100 photos of healthy volumes, on each repeat.

**Cause.** 64 failures in a row counted as an outage of the cluster, and sorted input has the IDs of a volume together.

**Fix.** Each volume counts once toward that limit. After 64 failures in a row, the IDs of a failing volume fail without a request for `--timeout`, so they do not each wait. A resumed `put` uses the same rule.

**Cost.** If a cluster with fewer than 64 volumes fails during a run, the command reports each remaining ID instead of stopping.

**Test** that fails without the fix: `TestUnreadableVolumesStopNoItemOfAnother`. On real processes, both commands now process 100 of 100.
