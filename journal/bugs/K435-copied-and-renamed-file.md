# K435: A file that is copied with its manifest and renamed gets a second ID

**Found by** an independent tester of the bulk commands (a model), with a fuzzer. It is the cost of [K360](K360-duplicate-fails-with-an-old-manifest.md).
A directory is copied with its manifest, whose lines still name the originals, and a file of the copy is renamed before `put` has run there. `put` uploads it as a new file, even if its photo was deleted. Without recorded sources, a renamed subdirectory suffices.

**Cause.** The file has a new inode and a new name, and the line's file exists. A new duplicate beside a moved manifest has the same properties, and must get its own ID.

**Attempt.** `checkPossibleCopy` also accepted an inherited line by its content alone. The renamed file was then refused, but so was a plain duplicate after a rename of the manifest's directory: `TestMovedPolicyTakesNoLineWhoseFileExists` failed. The change was undone.
Without recorded sources, the same rule is the bug K360.

**Fix.** Paths [start in the manifest's directory](../manifest-keys.md), so the lines of a copy name the copied files. The renamed file equals a line whose file is gone, and fails until `manifest move` records the rename.

**Test**, an expected failure before: `TestFileThatIsCopiedWithItsManifestAndRenamedGetsNoSecondID`.
