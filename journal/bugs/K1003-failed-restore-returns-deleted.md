# K1003: a failed restore served deleted photos

**Found by** an independent tester of the backup (a model).

**Trigger.** 5 servers were lost, and 9 started on snapshots from before 40 deletes. `restore VOLUME` ran before the backup was mounted, and failed. The volumes then served 24 of the 40 photos.

**Cause.** A restore needs no 6 current journals, because it merges the backup's tombstones. That duty was derived from the operation's intent. Once that had failed, the next merge omitted the backup.

**Fix.** The forced epoch names its `TombstoneSource`, so the duty survives the operation, a fence and a recovery of the masters. A placement that lacks the field counts as having the duty.
Under a forced epoch, a witness may have caught up from the new, empty members. It therefore no longer counts as current for a second forced epoch, and a salvage cannot lift the duty without `--accept-lost-deletes`.

**Cost.** The volume stays unreadable until the source is back. With 6 current witnesses it serves its surviving photos as before. A salvage that is repeated before its merge needs `--trust-restarted-members`.

**Tests.** `lifecycle.TestFailedRestoreStillMergesTheTombstonesOfItsSource`, and `wholecluster.TestBackups/recovery-commands`.
