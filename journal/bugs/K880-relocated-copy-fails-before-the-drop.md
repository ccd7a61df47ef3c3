# K880: a retained shard was erased after its relocated copy had failed

**Found by** a review of the [drop rule for relocated shards](../verified-drops.md#relocated-shards). No release had that rule.

**Trigger.** `disk drain` copies a shard of a retained generation. The copy is found corrupt, or its directory fails, while the server collects the evidence for the drop of the original,
or waits for its turn to verify. The original was erased. A retained generation has no spare shard, so its omitted photos could then never be decoded.

**Cause.** The rule read the report from the arrival of the order. The last check before an erasure takes a new report, but knew only of the copies of the current generation.

**Fix.** The verdict names the shards that rest on a local copy, and the last check requires that copy again.

**Tests.** `dropcheck.TestVerdictExpiresWithTheRelocatedCopy`. The simulation's `relocations-of-retained-shards` loses a photo without the fix, with its first seed.
