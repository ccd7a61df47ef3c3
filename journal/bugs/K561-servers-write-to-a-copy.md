# K561 and K564: servers used a copy of the backup

**Trigger.** The backup was copied to a new path, and the nodes were restarted with it one at a time. Servers committed catalogs to one store, and the leader checkpoints to the other.
`backup --wait` succeeded, and none of about 200 photos was restorable (K561). In a restore, 5 of 14 servers had an earlier backup at their URL, and 8 of 12 deleted photos returned (K564).

**Cause.** A job checked only the backup's ID, which a copy shares. An import did not even check that.

| Option | Verdict |
| --- | --- |
| Compare the URLs | A snapshot that is mounted at the same path has the same URL |
| Require the number of the leader's checkpoint | Another leader may have taken the copy to a higher number |
| That number, and the random session of the leader in the checkpoint (chosen) | Also fences the jobs of a former leader or owner. The checkpoint's changes moved to their own object, so that a job reads few bytes |
| The leader also looks for the new catalog in its own store (chosen) | Covers a copy that was made since the last checkpoint |

An import requires the ID and at least the number of the checkpoint with which the restore started. Its owner may still be writing, so the session may differ.

**Tests.** `TestCopyOfTheBackupIsNotTakenForIt` in `internal/backup`, `backupsync.TestCoveredTimePassesNoChangeThatMayBeMissing`, and `backup.TestServersWithAnOutdatedCopyOfTheBackupChangeNoResult`.
