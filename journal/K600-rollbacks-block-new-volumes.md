# K600: rollbacks that had long healed kept new volumes from taking uploads

**Found by** an independent tester (a model), by reading the fix of [K591](K591-rolled-back-journals-return-a-delete.md). It was never released.
12 of 16 servers returned on old disks, 2 at a time, and the cluster recovered after each pair. Then 3 other servers stopped. Once the earlier volumes were sealed, every upload timed out.

**Cause.** The flag of a rollback lasts for the whole boot, and applied to every volume. A new volume with 9 such members needed all 14 to catch up.

| Option | Verdict |
| --- | --- |
| End the flag once the known journals have caught up | An old disk does not know of the volumes that are younger than it |
| Exempt each volume with its first placement | A writable volume keeps that placement while it takes deletes |
| Exempt the volumes that the first complete map lacks, once a leader answers (chosen) | The rollback precedes the start, and those volumes follow it. Only a leader creates volumes |

**Limit.** That map may lack an earlier volume, if it is from masters in a recovery or from an isolated server. If the old disks lack that volume too, its rollback counts as undetected.

**Tests.** `wholecluster.TestScenarios/rollbacks-before-a-new-volume` fails without the fix. `lease.TestRollbackAffectsOnlyTheVolumesOfTheFirstCompleteMap` covers the volumes that stay affected.
