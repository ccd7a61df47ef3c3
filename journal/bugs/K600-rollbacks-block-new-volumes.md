# K600: rollbacks that had long healed kept new volumes from taking uploads

**Found by** an independent tester (a model), by reading the fix of [K591](K591-rolled-back-journals-return-a-delete.md). It was never released.
12 of 16 servers returned on old disks, 2 at a time, and the cluster recovered after each pair. Then 3 other servers stopped. Once the earlier volumes were sealed, every upload timed out.

**Cause.** The flag of a rollback lasts for the whole boot, and applied to every volume. A new volume with 9 such members needed all 14 to catch up.

| Option | Verdict |
| --- | --- |
| End the flag once the known journals have caught up | An old disk does not know of the volumes that are younger than it |
| Exempt each volume with its first placement | A writable volume keeps that placement while it takes deletes |
| Exempt the volumes that the first complete map lacks, once a leader answers (chosen) | The rollback precedes the start, and those volumes follow it. Only a leader creates volumes |

**K601: the first fix took any map for complete.** A map from an isolated peer, a follower or masters in a recovery could lack an earlier volume, whose rollback then counted as undetected for the whole boot.
That was found by reading, and needs over 4 old disks to return a delete. A rolled-back server now asks the leader for a position at which its map is complete, by the rule that proves an unknown volume, and waits until its own map is there.
Until a recovery is confirmed, no volume is exempt.

**Tests.** `wholecluster.TestScenarios/rollbacks-before-a-new-volume` fails without the fix. `readbarrier.TestRollbackAffectsOnlyTheVolumesOfTheFirstCompleteMap` covers the volumes that stay affected, and fails for K601.
