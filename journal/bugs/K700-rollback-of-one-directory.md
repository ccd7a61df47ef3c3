# K700: a rollback of only the log device was not detected

**Trigger.** On 15 servers with `--log-dir`, I took an image of each log device, restarted the servers, uploaded and deleted 60 photos each, and started them on the images.
The data disks were current. Of the reads that followed, 51 returned a deleted photo and 51 gave a false 404, and `status` said HEALTHY. Three such devices suffice for the 404.

**Cause.** A rollback showed only as a boot that the peers know and the disks do not. The copies of `peers` merge by the highest version, so one current disk hid it.
`expected` shows a missing file, but an append changes no revision. The same held for any server with several disks, and `--log-dir` puts all mutable files on one of them.

**Fix.** Each directory has a count that rises at every start and every minute, and the others record it once it is durable. A directory whose count is lower than that record is rolled back.
If it has a log or a journal, the server takes the marks of a missed boot. This needs no restart between the image and the rollback, so it detects more than the boots do.

| Option | Why not |
| --- | --- |
| Compare the copies of `peers` | A directory that was unmounted, or was full, has missed a boot too, and its files are not outdated. The volumes of a cluster that started once without `--log-dir` would have become incomplete |
| Keep the counts in `expected` | It is written only for a new volume, and each write encodes up to 75,000 entries |
| Take the directory out of service | It loses its shards, and an old disk needs no operator today |
| Raise the expected revisions | The true disks would count as damaged if they then returned |

**Cost.** Two small synced writes for each disk and minute, beside the probe's.

**Limits.** A rollback by less than a minute within one run is not detected. The same experiment now gives no false 404, and no returned delete with 9 rolled-back devices, but still returned deletes with 15: [K705](K705-rollback-of-all-holders.md).

**Tests.** `wholecluster.TestScenarios/rollback-of-the-disks-with-the-logs`, and `datadir/writecounts_test.go`, which also cuts the power between the writes.
