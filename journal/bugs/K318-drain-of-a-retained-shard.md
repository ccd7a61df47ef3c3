# K318: A drain succeeded for a stopped server with the only source of omitted photos

**Found by** an independent tester of the operator's tools (a model). 4 members were down, and one block was corrupt on a fifth, so the volume was encoded without 5 photos.
Any of the 4 servers would have restored them. `drain --wait` succeeded for each, and they left `status`. After their disks were erased, the photos were lost.

**Cause.** The drain and `status` looked at slots, at the reports of live servers, and since [K235](K235-drain-of-the-last-log.md) at former replicas. Nothing covered the shards of former members.

**Fix.** While a sealed volume may lack photos, or has fewer than 10 intact shards, the drain fails for each server that may hold a shard that no job can read: one with a failed directory,
or one that is not live and whose last report had a file of the volume or is unknown. Such a server also stays in `status` after an empty one has taken its address.
The rule stores nothing, so it also holds after a change of leader, after a loss of the masters' log, and for volumes that an earlier release left incomplete.

**Cost.** A new leader has no report of a stopped server. Until `acknowledge`, the drain then fails for stopped servers that never had the volume, and replaced servers that were never drained reappear in `status`.
Their slots are still repaired. A drain takes 90 s to fail.

**Tests** that fail without the fix: `scheduler.TestStoppedHolderOfARetainedShardIsDrainedOnlyAfterAnAcknowledgement` and `TestStoppedFormerMemberIsNotDrainedWhileTooFewShardsAreIntact`.
`TestLaterLossDoesNotRelistADrainedServer` guards the drained servers.
