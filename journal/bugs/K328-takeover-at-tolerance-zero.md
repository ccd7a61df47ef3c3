# K328: a superseded server replaced the copy that had the last intact needle

**Found by** reading the code (a model), and reproduced on real processes. A copy had superseded one replica, and was paused. The second replica was lost, and the third had a corrupt needle and a slow disk.
The original resumed before the seal met that needle. The photo still got 503 a minute after the copy had returned.

**Cause.** The check of [K117](K117-original-replaces-a-paused-copy.md) relied on a last log, or on 10 shards, that nothing had read.

**Fix.** The server waits while any volume has a failure tolerance of 0. The seal or the repair that raises it reads every photo.
With only 10 live servers nothing can raise it, so the server resumes there. Otherwise 4 stopped copies would keep 4 of 14 servers out for good.

**Cost.** 4 originals of 14 servers were ready after 32 s instead of 16. A volume that stays at 0 beside an eleventh live server, as with full disks, needs `--reclaim-id`.

**Tests.** `wholecluster.TestScenarios/successor-has-the-last-intact-needle` and `masterlink.TestSupersededServerResumesAtToleranceZeroOnlyIfNoRepairCanRaiseIt` failed before.
On real processes, the original stays superseded and the photo is read.

The automatic reclaim, with these checks and their tests, was deleted with [K442](K442-originals-displace-their-copies.md).
