# K522: the migration of a copied manifest uploaded every file again

**Found by** an independent tester (a model), who followed the error message literally. A tree was copied with its manifest of f728bdf, and the original remained.
`put` asked for `--base` with "the directory in which an earlier release ran". With that directory it uploaded 12 of 12 files again, and exited with 0.

**Cause.** The migrated lines named the files of the original tree. Those still existed, so each file of the copy counted as a new copy. Only absolute paths followed the manifest.

**Fix.** A relative path from the recorded base follows the manifest by the same rule: only if the file at the new location has the line's checksum. The message gives the two exact directories.
Its other advice, the manifest's directory, was wrong for a manifest outside the working directory. Without a state file, it shows the path that `--base` must complete.

**What remains.** A wrong `--base` that names none of the files is committed, and a later one is ignored. Each file then fails until `manifest move` corrects the paths, and nothing is uploaded.
A refusal was rejected, because users may remove their files after the upload.

**Test.** `bulk.TestRelativePathsFollowACopyOfTheirManifestFromTheirRecordedBase` failed before.
