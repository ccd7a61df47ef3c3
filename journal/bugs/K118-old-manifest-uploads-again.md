# K118: A manifest of 9004693 uploaded every file again

**Found by** an independent tester of the data tools' fixes (a model). After a rename of the directory, or from another working directory, 20 of 20 files got second IDs, a deleted photo among them.

**Cause.** Without a state file, the fix of K61 looked for the relative paths only in the working directory. If they were not there, it took each file for a new one.

**Fix.** `put` also tries the manifest's directory, its arguments and their parents, and takes the one with most of the files. Failing that, it takes the working directory if that holds the manifest, and either has one of the files or an argument has most of them under a suffix of their paths.
While the directory is unknown, a file that equals a line fails with the cause and the remedy.

**Cost.** The first run reads up to 256 files per candidate. If no directory qualifies, as after a rename of every single file, it must be written to the state file. Renamed files also need [`--equal-files=moved`](K61-equal-files-share-id.md).

**Tests** that fail without the fix: `TestManifestWithoutStateResumesAfterARename`, `TestManifestWithoutStateResumesFromAnotherDirectory`.

The tester's script now passes.
