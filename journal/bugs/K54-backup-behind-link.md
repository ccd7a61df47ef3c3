# K54: A backup behind a symbolic link kept deleted photos

**Found by** an independent tester of the data tools (a model). With `photos` as a link, a restore revived every deleted photo.

**Cause.** `find photos` does not follow its argument.

**Fix.** The script searches `photos/`. It still moves files with `mv`, because `deleted/` may be on another file system.

**Cost.** None.

**Tests** that fail without the fix: `TestBackupMovesDeletedPhotosFromBehindASymbolicLink`.

The tester's script now passes: 0 of 20 are revived.
