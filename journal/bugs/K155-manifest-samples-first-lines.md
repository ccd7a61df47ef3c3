# K155: A manifest of 9004693 failed once its first 256 files were gone

**Found by** an independent tester of the data tools' fixes (a model). 300 of 300 remaining files failed as ambiguous.

**Cause.** The fix of K118 sampled the first lines, which are the likeliest to be gone or superseded.

**Fix.** The sample is the last relative line of the 256 IDs with the lowest cookies, which are random.

**Cost.** One more pass over the manifest.

**Tests** that fail without the fix: `TestManifestWithoutStateResumesAfterItsFirstFilesAreRemoved`.

The tester's script now passes.
