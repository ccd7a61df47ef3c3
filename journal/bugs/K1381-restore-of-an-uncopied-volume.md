# K1381: a restore from a backup without the volume returned every deleted photo

**Found by** an independent tester of the fixes to the recoveries (a model).

**Trigger.** The first copy had not reached a volume, whose members then started on disks from before 40 deletes. `restore VOLUME` exited with 0, and served all 40.

**Cause.** The merge took the empty tombstones of the backup in place of the lost journals. The check of K1344 came after the merge, and only for an incomplete volume.

**Fix.** The restore is refused if it needs the backup's tombstones, and the backup covers no known time of the named volumes. `--accept-lost-deletes` states the loss.

**Cost.** The flag is needed during the whole first copy, also for a volume that it has finished.

**Tests.** `wholecluster.TestScenarios/restore-before-the-first-copy`.
