# K360: With a manifest of 9004693, `put` failed a plain duplicate

**Found by** an independent tester of the bulk commands (a model), as a regression of [K355](K355-copied-manifest-stored-again.md). Nothing had moved. If the equal photo was deleted, the error advised to remove its line, which would have uploaded it again.

**Cause.** Every line of such a manifest is inherited, and equal content alone put it in doubt.

**Fix.** A line whose file exists is in doubt only for a file with its base name. If the line has no recorded source, so that no move is proven, its path must also end with the file's path below the deepest directory that contains the manifest too.
For a deleted photo, the error is the same as for a live one, and names `--equal-files=new`.

**Cost.** A file that is copied with the manifest and also renamed, while its original exists and the base directory has not followed, is uploaded as a new file, as before K355.
Without recorded sources, that also holds for a renamed subdirectory of the copy. That is the open bug [K435](K435-copied-and-renamed-file.md). Equal files with one base name are compared with each such inherited line.

**Test** that fails without the fix: `TestManifestWithoutStateUploadsADuplicateInAnotherDirectory`. On real processes, both of the tester's cases exit with 0, and the scripts of K355 still store no file again.
