# K560: a restore printed a later covered time than it had restored

**Trigger.** `restore --all --wait` was repeated after the new cluster had taken the backup over, or ran beside the old cluster. It printed a time 19 to 23 s too late.
45 photos that were deleted before it were served, and the operator would have repeated too few deletes.

**Cause.** The command asked the leader for the backup's present state. A repeated restore leaves complete volumes as they are.

**Fix.** The first restore commits the checkpoint's time, and every later one reports the earliest of all. Masters that have lost it report that it is unknown.
Importing the tombstones of every volume again would make the later time true, but costs a job for each volume, and would still lack the later uploads.

**Tests.** `backup.TestRestoreOfAClusterThatIsDestroyedUnderLoad` and `TestRestoreFinishesWhileTheSourceDeletesAndCompacts`.
