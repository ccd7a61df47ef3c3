# K416: A drain succeeded for a stopped holder of an uncommitted shard that `acknowledge` needed

**Found by** an independent tester of the operator's tools (a model), on real processes. In the state of [K314](K314-acknowledge-ignores-uncommitted-shards.md), two holders were stopped and drained.
After their disks were erased, `acknowledge` recovered 45 of 65 photos, and 26 of 52.

**Cause.** The rule for absent shards applied only to sealed volumes. Since K314, a sealing volume without a complete log depends on shards too.

**Fix.** The rule covers that state.

**Cost.** Such a drain fails until a replica returns, or until `acknowledge`.

**Test.** `lifecycle.TestSealingVolumeWithoutALogNeedsAbsentShards` failed before. On real processes, both drains fail, and all 54 photos are recovered.
