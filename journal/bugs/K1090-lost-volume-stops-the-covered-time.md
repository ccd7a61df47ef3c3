# K1090: one lost volume stopped the covered time of the whole backup

**Found by** reading the code, and an independent tester of the limits (a model).

**Trigger.** The 3 replicas of a volume were lost. The other volumes were still copied, but nothing recorded up to when.

**Cause.** The checkpoint had one time, the earliest of all volumes.

**Fix.** That time must stop, because it claims everything. The checkpoint and the status now also have the time of the other volumes, and a restore of one of those prints it. See [the covered time](../covered-time.md).

**Cost.** The alert and the S3 collector still follow the time of the whole.

**Tests.** `backupsync.TestLaggingVolumeKeepsItsOwnCoveredTimeUnderEveryLeader`.
