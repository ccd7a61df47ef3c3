# K124: An import manifest of 9004693 no longer matched some quoted keys

**Found by** an independent tester of the data tools' fixes (a model). Keys with a doubled quote or a backslash were imported again, also 2 of 2 deleted photos.

**Cause.** 9004693 read a quoted cell as a Go literal, and the fix of K63 looked only for the new spelling.

**Fix.** The old spelling is tried too, unless the state file shows that the manifest has none. It may be another key, so the photos are compared. If they are equal, a line with the true key and the old ID is appended.

**Cost.** Each such key is downloaded once more, and its old line stays.

**Tests** that fail without the fix: `TestImportResumesFromKeysInTheirLegacySpelling`.

The tester's script now passes.
