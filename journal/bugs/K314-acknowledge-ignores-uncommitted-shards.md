# K314: `acknowledge` gave up photos that the shards of an uncommitted encode held

**Found by** reading the code (a model), and reproduced by a developer (a model). The leader failed between an encode and its commit, and then the 3 replicas were lost.
`acknowledge` sealed the volume with an empty index (K189). Every photo got 503 beside 11 intact shards, which `--drop-files` would have erased.

**Cause.** The first encode read only logs, and no other job reads a generation that was never committed.

**Fix.** After `acknowledge`, the first encode adds each undeleted photo that it can decode from an earlier attempt of which a member holds a shard. It is repeated if a source is silent.
The index stays incomplete, because nothing has committed that attempt. Shards with further photos [stay](../../docs/recovery.md#shards-that-stay), until `--drop-files` reads them again (K373).

**A regression,** which CI found with `faults.TestVolumeIDCollisionKeepsTheOlderShards`. At first every seal with an incomplete index did this. So a new volume took the photos
of an older one with the same ID, without its tombstones, and erased its shards. Hence the two conditions.

Those conditions still allowed it if one member held a shard of the older volume and had missed a delete. Requiring 9 such members would exclude that, but would give up the photos of far more likely cases.
An ID can repeat only if the masters may not know every volume when they choose it. A placement now records that, and the encode of such a volume reads no other generation.
Its uncommitted shards stay. `lifecycle.TestVolumeThatMayShareItsIDReadsNoOtherGeneration` and `scheduler.TestOnlyAVolumeThatIsCreatedBesideUnknownOnesMayShareItsID` test it.

**Cost.** That encode reads those photos twice. A job has one more optional field, which an earlier release ignores.

**Test** that fails without the fix: `wholecluster.TestScenarios/acknowledge-after-uncommitted-encode`. On real processes, 0 of 8 photos were readable before the fix, and 8 after it.
