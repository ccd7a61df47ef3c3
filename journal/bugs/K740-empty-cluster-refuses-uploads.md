# K740: an empty cluster refused uploads as full after `seal --all`

**Found by** `faults.TestSafetyMissingMountsGiveNoWrongAnswer` in a full run, on a host with about 45 GB free. The first guess was a new error in the accounting of directories that share a file system. The rule was unchanged since f728bdf.

**Cause.** With 12 directories and 45 GB, the first volume gets 15 GB, and its reserves take all headroom. `seal --all` freezes the volumes in several batches.
After the first, the pool cannot be refilled, and keeps that failure until its next attempt, 1 to 5 s later. Once the last volume was frozen, the old failure and the empty pool meant `out_of_space`, although the freeze had released every reserve.
An attempt in the batch of a freeze also counted that volume as writable.

| Option | Verdict |
| --- | --- |
| One compaction reserve for each file system instead of each directory | It only moves the free space at which the test fails, and a real server has one directory on each disk |
| A smaller `--volume-size` in the tests | It hides an error that users with small disks get |
| **A volume that leaves the pool ends the failure** | Chosen. Uploads wait for the next attempt, which counts the freezes of its own batch |

**Tests.** `scheduler.TestSealOfVolumesThatReserveAllSpaceDoesNotMakeTheClusterFull` failed in 10 of 10 runs before.
