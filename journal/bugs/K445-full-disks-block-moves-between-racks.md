# K445: `rebalance` succeeded with 0 moves while volumes depended on one rack

**Found by** an independent tester (a model), after 24 servers with disks 87% full got rack labels.

**Cause.** Every move needed a target with 15% of free space.

**Fix.** A move that restores the [rack tolerance](../failure-tolerance.md#racks) needs space only for its shard and a compaction. Without a target, `rebalance` fails and `status` gives the reason.
The first version also kept the space that is reserved for writable volumes. It made 6 moves, and left 14 of 24 volumes dependent. Without that reserve it made 29, and left none.

**Tests.** `scheduler.TestNewRackLabelsAreFollowedOnNearlyFullDisks` and `TestRebalanceWithoutSpaceFailsWithTheReasonOfTheStatus`.
