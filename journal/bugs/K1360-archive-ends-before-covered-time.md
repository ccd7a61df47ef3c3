# K1360: the index's archive ended before the covered time, and overwritten keys again had no version

**Found by** an independent tester of the first fixes (a model), who lost the database's machine too. The manual's recovery exited, and at the archive's end 100 of 100 overwritten keys had neither version.

**Cause.** PostgreSQL archives only full segments of 16 MiB. The fix of [K1022](K1022-restore-loses-overwritten-keys.md) waited for the store's backup alone.
Our test and the first script both ended the segment on the database that they then "lost".

**Fix.** With `archive_mode`, an overwritten photo also waits until the segment of its overwrite is archived. `last_archived_time` would be too late a bound, because it is when the copy ended.
So each gateway notes the last time at which it saw a segment as the current one, and takes that once the segment is archived. The manual sets `archive_timeout`, and has the step for an archive that ends early. The same run loses no key.

**Cost.** Overwritten bytes stay for up to two segments, also in a cluster without a backup, and for as long as archiving fails. Without `archive_timeout`, that is days on a quiet index.

**Tests.** `TestRecovery/retention_for_the_archive`. `TestBackup/PostgreSQL_archive` also recovers from a short archive.
