# K57: The backup after a failed one used the old listing

**Found by** an independent tester of the data tools (a model). It exited with 0 without the photos that were uploaded in between.

**Cause.** `list --output` resumed `live.tsv.progress`, whatever its age.

**Fix.** Each run lists into a new directory.

**Cost.** A failed backup repeats its whole listing. Downloads still resume.

**Tests** that fail without the fix: `TestBackupAfterAFailedListingHasTheNewPhotos`.

The tester's script now passes: 0 of 100 new photos are absent.
