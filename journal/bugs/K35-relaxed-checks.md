# K35: Checks excused faults of the product

**Found by** an independent review of the test changes (a model).

| Check | State |
| --- | --- |
| `bellbench` excused the failed reads of 9 members | Restored. [K14](K14-nine-members.md) is open |
| The simulation let `--drop-files` erase a shard with I/O errors | Restored with the fix of K6 |
| It excused an empty volume without replicas | Restored with the fix of K27 |
| One excused volume skipped the recovery check of all | It excuses only that volume |
| `mayBeIncomplete` excuses incomplete volumes | Unchanged. [K24](K24-incomplete-after-wipes.md) has an expected failure |
| The test of a deposed leader could skip itself | It runs under the fake clock, and requires 10 completed checks |

`TestOutageShowsInSamplesThatSurviveAChangeOfLeader` failed once because its volume healed: with 5 members dead, the rebuild of a tiny volume needs only 9 sources.
Its cluster now has no spare server. Its assertions are unchanged.

The simulation once built its image from an empty list of volumes, because `status` counts new volumes during their commit. Its check of recovery now also waits until they are listed.
Another image lost the only photo of one of the 5 shards that `acknowledgeLoss` damages, so that volume was rightly repaired. The image now always has a photo in each.
