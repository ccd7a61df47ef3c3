# K357: Damaged photos kept get from downloading the intact photos of their volume

**Found by** an independent tester of the clients (a model). Five data shards of a volume had damaged photos, and the input was in the order of `list`. On each repeat, `get -` skipped every intact photo of that volume.

**Cause.** The skip of [K205](K205-unreadable-volume-stops-bulk-commands.md) took 64 failures of single photos for an outage of their volume.

**Fix.** After a read has failed as unavailable, the command probes the volume with an ID that was never issued. That needs a quorum, but no shard block.
If the answer is "not found" or "absent from an incomplete index", the failure concerns that photo, and counts toward no skip and no stop. `get`, `get --print-missing` and a resumed `put` share this.

**Cost.** Each damaged photo of a volume that answers takes its 2 s of a worker. A volume that does not answer costs one more failed request per run.

**Test** that fails without the fix: `TestDamagedPhotosCauseNoSkipOfTheIntactOnes`. On real processes, 322 of 322 intact photos stayed absent in three runs before the fix, and none after it.
