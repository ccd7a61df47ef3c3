# K30: A quota that refused shards, and a one-way link to the leader, raised no alert

**Found by.** The project's own reviews.

**Symptom.** Jobs failed or ran slowly, and no metric showed why.

**Cause.** The server stays live in both cases, and only that verdict was exported.

**Fix.** Servers export `bellstore_shard_write_errors_total`, `bellstore_embedded_calls_total` and `bellstore_uses_heartbeat_proxy`, each with an alert. Work [goes around](K70-write-errors-block-seals.md) a member that refuses shards.

**Cost.** None. `status` stays HEALTHY while the work succeeds. The alert for the path from the leader needs an order at least every 30 minutes.

**Tests.** `faults.TestMemberWhoseShardWritesFailBlocksNoEncode` and `TestOneWayLinksToTheLeaderShowInMetrics` check the metrics. The alert rules were not run in Prometheus.
