# K882: a restart stalled the `disk drain` of a retained shard

**Found by** a reading of the [drop rule for relocated shards](../verified-drops.md#relocated-shards), and confirmed on real processes.

**Trigger.** A server restarts after it has copied a shard of a retained generation, and before the leader has ordered the drop of the original. The drain then made no progress.

**Cause.** A start leaves every file unverified. The leader has a copy of the current generation read back, but nothing but the scrub read another one, and the drain skips a shard that has two files.

**Fix.** The drain reads back the later copies of the files that remain in its directory.

**Limit.** A retained shard still blocks the drain if it or its copy is corrupt, until the volume is restored or its files are given up.

**Test.** `wholecluster.TestScenarios/restart-in-a-drain-of-a-retained-shard`.
