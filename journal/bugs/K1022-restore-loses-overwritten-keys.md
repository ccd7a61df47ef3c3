# K1022: the documented restore lost both versions of overwritten keys

**Found by** an independent tester of the clients (a model), who recovered PostgreSQL to the printed covered time after 25 overwrites a second. 39 to 72 of 1,500 covered keys had neither version.

**Cause.** The collector deleted a replaced photo within a second. The covered time is a lower bound, so the backup had that tombstone while the recovered row still named the photo.

**Fix.** An overwrite moves the photos to the table `replaced`. They enter the deletion queue once the backup and the peer site cover the overwrite: see [the design](../s3-retention.md). The same run now loses 0 of 1,500. [K1360](K1360-archive-ends-before-covered-time.md) adds the index's own archive.

**Cost.** Overwritten bytes stay for the age of the covered time, and while no master leads. One more row per overwrite.

**Tests.** `TestBackup/retention`, `TestOverwrittenPhotoWaitsForThePeerSite`, `TestIndex/*/retention`, and `TestBackup/PostgreSQL_archive`, which runs the manual's commands.
