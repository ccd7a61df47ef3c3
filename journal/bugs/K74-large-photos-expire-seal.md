# K74: A volume with large photos kept failing to seal on a slow disk

**Found by.** An independent tester of the limits (a model).

**Symptom.** With 10 photos of 64 MiB and reads of 15 MB/s, every encode failed with "shard transfer has ended or expired".

**Cause.** The encoder verifies a whole photo before it sends the first stripe, and sent nothing meanwhile. The transfers expired after 30 s. On a slower disk, the leader's 5 minutes without progress would have ended the job too.

**Fix.** A job renews its transfers every 5 s, whatever its sources do. Verified bytes count as progress. The later segments of a verified photo get the long timeout, because no other log can replace them.

**Cost.** One empty request per target every 5 s. A job's total grows while it verifies large photos.

**Tests.** `shardjob.TestSealOfALargePhotoOnASlowDiskMakesProgress`. The original scenario seals in 89 s with no failed job.
