# K56: A backup of the replacement cluster emptied the backup

**Found by** an independent tester of the data tools (a model). All 1,000 photos moved to `deleted/`, and the restore then mapped none.

**Cause.** Absence from a listing counted as a delete.

**Fix.** `get --print-missing` asks the store about each unlisted file, and only "not found" moves it. An unknown volume gives no such answer, and a photo that a wrong listing omits is found. A file without an answer stays, and fails the run, because it may be a deleted photo that a restore would revive. If the cluster also lists no file of the backup, nothing is downloaded, so that a restore does not upload its own copies again.

A stored cluster ID was rejected without building: existing backups have none. So was a marker of an unfinished restore: a failed rehearsal would block the real backups.

**Cost.** One header read per deleted photo. After `acknowledge` or `retire`, the backup still downloads new photos, but fails until the operator has moved the lost ones out. Until then, 64 of them in a row end the check of the remaining files.

**Tests** that fail without the fix: `TestBackupKeepsPhotosOfUnknownVolumes`, `TestBackupKeepsPhotosThatAListingOmits`.

The tester's script now passes: the backup exits with 1, and the restore maps exactly the old IDs.
