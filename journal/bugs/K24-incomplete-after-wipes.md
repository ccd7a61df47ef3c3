# K24: A volume stays incomplete with no photo lost

**Found by** the [release audit](../release-audit.md) (a model). An independent tester of the storage path (a model) found the case of an unmounted disk. [Rolling restarts](K87-rolling-restart-incomplete.md) were another.

**Symptom.** All 3 replicas stop. Then 2 are wiped, one returns after the repair delay, or one starts without the disk of its log. Every photo is readable, but `list` failed until `acknowledge`, and then while no master led.

**Cause.** Only all three logs together complete the index. The leader dropped two of them after the repair delay, or at once if the third server was live. Only the masters knew of an acknowledgement.

**Fix.** The logs stay for `--max-garbage-age` while a replica is down, and for the repair delay while a log is marked. The rule for a complete union is unchanged.
An epoch copies the acknowledged generation into the placement, and members then list that generation as complete.

Recording in the shards which logs they hold would need no kept logs. It was rejected without building: a log can gain a needle from a peer after it was encoded, so listings of different times prove nothing.

**Cost.** Two logs, with their deleted photos, stay for up to 7 days unless the operator acknowledges the loss. The placement has one more optional key, which earlier versions discard, so drops ignore it.
After a minute, the whole-cluster simulation releases the logs of a replica that is lost for good, as an operator would.

**A limit remains.** For wiped replicas, [two histories give the same reports](../incomplete-indexes.md#wiped-replicas-not-changed), and a complete index would give false 404s in one of them.
Both histories are within the tolerance, so only an operator, or a write to further servers in every upload, can tell them apart. Every answer is right meanwhile: `list` fails until `acknowledge`.
`faults.TestTotalRestartWithTwoWipedReplicasServesEveryPhotoAndIsListedOnceAcknowledged` pins that. `mayBeIncomplete` still excuses such volumes in the whole-cluster simulation.

**Tests** that fail without the fix: `faults.TestReplicaThatReturnsAfterTheRepairDelayCompletesTheIndex`, `lifecycle.TestLogsAreKeptFor*`, `bulk.TestListFailsForAMarkedLogAndAnIncompleteIndexUntilItIsAcknowledged`.
The tester's script for the unmounted disk now passes.
