# K399: `put` uploaded a deleted photo again from a copied directory

**Found by** an independent tester of the clients (a model), as a regression of [K360](K360-duplicate-fails-with-an-old-manifest.md). A photo of a manifest of 9004693 was deleted before the upgrade. Later the directory was copied with its manifest, and a subdirectory was renamed. `put` refused each live file, but stored the deleted one.

**Cause.** The run after the upgrade recorded a source only for the files whose photos it could read. A line without a source is in doubt only for a file with the same path suffix.

**Fix.** A file that matches its line gets its source also if its photo is deleted or unavailable.

**Cost.** None measured.

**Test** that fails without the fix: `TestDeletedPhotoOfAnOlderManifestIsNotUploadedFromARenamedCopy`. On real processes, both of the tester's layouts now store no file.
