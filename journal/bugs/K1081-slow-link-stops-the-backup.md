# K1081: behind a slow link, the backup sent the same bytes again and again

**Found by** an independent tester of the backup (a model).

**Trigger.** A first backup of 450 MB at 50 Mbit/s had 3 photos after 819 MB. One photo of 60 MB at 10 Mbit/s never arrived.

**Cause.** A job counted progress only while it read, and the leader canceled it after 30 s. Every server kept 4 segments in flight at any rate. `verify` and the checkpoints had fixed deadlines too.

**Fix.** [Progress is the bytes on the wire, and the jobs follow the rate](../backup-transfers.md). The same backup takes 75 s, as plain TCP does, and sends 1.04 times its bytes.

**Cost.** A first backup starts with 2 jobs, and needs a few polls to reach all servers. A segment in a directory costs a second sync.

**Tests.** `wholecluster.TestScenarios/backup-behind-a-slow-link`, `backupsync.TestRunningJobsFollowTheRateOfTheStore`, and those of `s3store`.
