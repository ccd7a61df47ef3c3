# K214: One unreadable volume stopped the backup

**Found by** an independent tester of the fix of K205 (a model). With 6 of 33 volumes unreadable, the backup script saved no photo of the other 27.

**Cause.** The script ended at the failure of `list`.

**Fix.** It downloads what `list` has printed, and then fails. It moves no file to `deleted/`, because an incomplete listing does not say which are gone.

**Cost.** None. If the incomplete listing has no photo of an existing backup, nothing is downloaded, as it may be another cluster's.

**Test** that fails without the fix: `TestBackupSavesTheListedPhotosAndMovesNoneAfterAnIncompleteListing`.
