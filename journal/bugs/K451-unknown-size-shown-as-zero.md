# K451: a volume without live holders showed as 0 B, beside advice to accept its loss

**Found by** an independent tester (a model), after the 3 replicas of a volume were killed. Its photos also left the totals.

**Fix.** A volume without a live shard or complete log has `size_unknown`, unless a quorum proves it empty. The dashboard, `status` and the metrics say that their totals omit it.
Showing the last reports of the dead servers was rejected: a new leader has none, so the unknown state is needed anyway.

**Tests.** `lifecycle.TestSizeIsUnknownWithoutALiveShardOrCompleteLog` and `dashboard.TestUnknownSizeIsNotShownAsZero`. Headless Chromium showed "unknown" on a cluster of real processes.
