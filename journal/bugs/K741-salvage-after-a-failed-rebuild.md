# K741: a salvage failed after a rebuild had failed on a corrupt shard

**Found by** repeating `wholecluster.TestScenarios/salvage-with-failed-directories`, which failed once in 6 runs of the package.

**Cause.** Five disks failed. The last one first reported its shard as corrupt, and left service 1 ms later. A rebuild that started in between failed, and marked the generation as undecodable.
That mark starts an encode that omits the needles of corrupt blocks. It fails on a missing shard, and it precedes the salvage in the pass, so the salvage got its errors until the leader changed. A restore takes the same path.

**Fix.** That encode yields to a salvage or a restore while fewer than 10 shards have any copy. Clearing the mark was rejected: the corrupt shard may return, and its rebuild would have to fail again first.

**Tests.** `lifecycle.TestSalvageFollowsARebuildThatHasFailedOnACorruptShard` failed before.
