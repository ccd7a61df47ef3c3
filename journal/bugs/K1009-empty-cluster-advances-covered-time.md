# K1009: an empty, recovered cluster advanced the covered time

**Found by** an independent tester of the backup (a model).

**Trigger.** All disks were lost, and the operator ran `master recover` with the old cluster ID. The restore then printed a time 18 s too late, and 40 earlier deletes and 40 earlier uploads were lost.

**Cause.** The cluster ID made the empty cluster the owner, and the time was computed over the volumes of its map.

**Fix.** No time advances while the cluster lacks an unretired volume of the checkpoint, and the status names one. `restore VOLUME` now creates such a volume, so that a cluster with photos has a remedy too.

**Cost.** Masters that lose a volume within a moment of its creation need that restore.

**Tests.** `backupsync.TestClusterThatLacksAVolumeOfTheBackupAdvancesNoCoveredTime`.
