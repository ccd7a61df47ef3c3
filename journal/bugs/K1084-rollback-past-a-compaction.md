# K1084: `accept-rollback` left compacted volumes unreadable

**Found by** an independent tester of the core (a model).

**Trigger.** All servers started on snapshots from before a compaction. `accept-rollback` succeeded, and 43 of 43 photos gave 503, although the disks held all 14 shards of the previous generation.

**Cause.** Only `acknowledge --drop-files` read a generation that the placement does not name.

**Fix.** A restore and a salvage read them too, and `accept-rollback` encodes the volume again if its members can decode one. The result is complete if it has every undeleted needle of a complete generation.

**Cost.** The command waits for those encodes. A volume that may share its ID with an older one is still excluded.

**Tests.** `wholecluster.TestScenarios/rollback-past-a-compaction`.
