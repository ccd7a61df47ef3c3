# K522: the migration of a copied manifest uploaded every file again

**Found by** an independent tester (a model), who followed the error message literally. A tree was copied with its manifest of f728bdf, and the original remained.
`put` asked for `--base` with "the directory in which an earlier release ran". With that directory it uploaded 12 of 12 files again, and exited with 0.

**Cause.** The migrated lines named the files of the original tree. Those still existed, so each file of the copy counted as a new copy. Only absolute paths followed the manifest.

**Fix.** A relative path from the recorded base follows the manifest by the same rule: only if the file at the new location has the line's checksum. The message gives the two exact directories.
Its other advice, the manifest's directory, was wrong for a manifest outside the working directory. Without a state file, it shows the path that `--base` must complete.

Without a state file, nothing says where the manifest was, and a `--base` that named the original tree still caused a second upload with exit code 0.
Following the manifest would be a guess there: it may always have been in a tree that holds an unrelated copy, and the original would then be uploaded again.
So the migration refuses, and changes nothing, if a line's path also leads to its content from the working directory, or from a directory between the manifest and the base.
The message names that directory. `--equal-files=new` states that its files are other photos.

A manifest with only absolute paths and no state file needs no `--base`, and its copy also caused a second upload. It is now refused if a directory that contains the manifest, but not the line's file,
has that content under a suffix of the path. The message gives the `manifest move` that corrects it (`bulk.TestAbsolutePathsWithoutAStateFileAreRefusedInACopyOfTheirTree`).

**What remains.** Absolute paths beside `--base` became [K1049](K1049-absolute-path-beside-base.md). A wrong `--base` that names none of the files is committed if no such directory has them either, and a later one is ignored. Each file then fails until `manifest move` corrects the paths, and nothing is uploaded.
A refusal was rejected, because users may remove their files after the upload.

**Tests.** `bulk.TestRelativePathsFollowACopyOfTheirManifestFromTheirRecordedBase` and `TestCopiedManifestWithoutAStateFileRefusesTheOriginalTreeAsItsBase` failed before.
