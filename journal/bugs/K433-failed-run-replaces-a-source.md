# K433: A deleted photo was uploaded again after a run that saw only its copy

**Found by** an independent tester of the bulk commands (a model), as a regression of [K399](K399-deleted-photo-returns-from-a-copy.md). A deleted photo's file was moved, and a copy had its old path. After a failed run over the copy alone, the next run stored the original.

**Cause.** The failed run replaced the line's inode with that of the copy.

**Fix.** After a failure, `put` records a source only if the line has none or the same.

**Cost.** None measured.

**Test** that fails without the fix: `TestDeletedPhotoIsNotUploadedAfterARunThatSawOnlyItsCopy`. On real processes, no file is stored.
