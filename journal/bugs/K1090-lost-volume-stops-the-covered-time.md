# K1090: one lost volume stopped the covered time of the whole backup

**Found by** reading the code, and an independent tester of the limits (a model).

**Trigger.** The 3 replicas of a volume were lost. The other volumes were still copied, but nothing recorded up to when.

**Cause.** The checkpoint had one time, the earliest of all volumes.

**Fix.** That time must stop, because it claims everything. The checkpoint and the status now also have the time of the other volumes, and a restore of one of those prints it. See [the covered time](../covered-time.md).
The tester also saw an age of 70 s once, while one primary took 10,000 uploads/s of 1 KB on shared cores. I could not repeat that rate: at 1,800/s on 3 cores, up to 995,000 photos in one volume, the age stayed at or below 17 s.
Each job still lists the whole log and rewrites the whole index, and one that ends at its time limit advances no time.

**Cost.** The alert and the S3 collector still follow the time of the whole.

**Tests.** `backupsync.TestLaggingVolumeKeepsItsOwnCoveredTimeUnderEveryLeader`.
