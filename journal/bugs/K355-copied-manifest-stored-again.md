# K355: A directory that was copied with its manifest was stored again in silence

**Found by** an independent tester of the clients (a model). In four layouts, `put` in the copy gave 20 of 20 files new IDs, a deleted photo included, and exited with 0.
The remedy that `put` named for a fifth layout did the same to the 10 files with absolute lines.

**Cause.** A line whose file still exists was proof that an equal file is another photo. After a copy, that holds only if `put` has guessed where each line's file went.
[K209](K209-absolute-lines-stay-with-the-original.md), [K213](K213-copied-manifest-without-state.md) and [K216](K216-copied-manifest-with-only-absolute-lines.md) each added a guess.

**Fix.** One rule replaces the three checks for a copy and their remedies. `MANIFEST.sources` records the manifest's directory. When that changes or is unknown, each line is *inherited* until a run finds its file.
A file that equals the photo of an inherited line is treated like one that equals a vanished file: it fails until `--equal-files` decides. The record is in `MANIFEST.sources` because users edit the state file,
and it is per line so that a partial or interrupted run settles nothing else. The selection of the base directory now only spares the question.

**Cost.** After a manifest has moved, or with one from 9004693, a new file that equals that of an old line needs `--equal-files=new`, unless this or an earlier run has found the old file.
The first run after a move appends each source again. A manifest has a fifth index, of up to 16 MiB.

**Test** that fails without the fix: `TestDirectoryThatIsCopiedWithItsManifestIsNeverUploadedAgain`. On real processes, both of the tester's scripts now store no file again.
A first version marked a found line as taken, so a second argument for a deleted photo's file uploaded it: `TestDeletedPhotoThatTwoArgumentsNameIsNotUploadedInACopy`.

**Later.** K359 and K360 narrowed the rule: a line whose file exists needs evidence of a copy, and `--equal-files=copied`.
