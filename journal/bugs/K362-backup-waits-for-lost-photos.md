# K362: After a loss, a backup checked every lost photo before it saved a new one

**Found by** an independent tester of the bulk commands (a model), as a regression of K357. With 520 lost photos, the first new one was saved after 195 s.

**Cause.** The script ran `get --print-missing`, which takes 2 s for each lost photo, before the download.

**Fix.** The script downloads first if the listing has a photo of the backup, which proves that it is the same cluster. A failed download still lets it move the deleted photos.

**Cost.** Deleted photos move to `deleted/` only after the download. The whole run takes as long as before, until the lost photos' files are moved away.

**Test** that fails without the fix: `TestBackupSavesNewPhotosBeforeItChecksUnlistedOnes`, which runs the documented script on real processes. The tester's timing was not measured again.
