# K313: A server with a volume's last log left `status` while no shard was reported

**Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model). The server was stopped and draining, and all others were paused. It left `status`, as a drained server does.

**Cause.** Only a shard's report shows that the index is incomplete. Without one, the volume counted as complete, and its replicas as unneeded (K235).

**Fix.** While no shard of a sealed volume is reported, its listed and absent replicas count as needed, unless a loss is acknowledged.

**Cost.** In such an outage, `status` also lists the drained replicas of a complete volume that has not released its logs yet.

**Test** that fails without the fix: `lifecycle.TestStoppedReplicaIsIrreplaceableWhileNoShardIsReported`. On real processes, the server now stays in `status`.
