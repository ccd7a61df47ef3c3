# K210: A link or a copy took the ID of a renamed file of the same run

**Found by** an independent tester of the fix of K61 (a model). After 20 albums were renamed, a new symbolic link took the original's ID in 10, a hard link in 8, a copy under `--equal-files=moved` in 8, and a copy at the old path in 20.

**Cause.** `put` guessed where a closer file might be, and missed a renamed sibling directory, so the order of the walk decided. A symbolic link had its target's identity, and a line's path counted before its identity.

**Fix.** The guess is gone. Only a file with a line's path and identity takes it during the walk. Every other candidate waits in a queue by the rank of its match: identity, then path, then content, each by the length of the common path suffix.
The ranks are processed from the highest. A file fails if another file matches its line with the same rank, or with a higher one and has failed. A symbolic link has its own identity.
The renamed original outranks a copy at its old path, because a run between the rename and the copy gives that result too.

**Cost.** Renamed files, and those of a copied directory, are read twice in one run, and printed after the others. A tie needs an edit of the manifest. [K211](K211-equal-file-with-the-old-name.md) remains.

**Tests** that fail without the fix: `TestEqualFileNeverTakesTheIDOfARenamedFileInRandomHistories`, `TestEqualFilesThatSwapTheirNamesKeepTheirIDs`, `TestDistantFileTakesNoLineForWhichCloserFilesTie`.
On real processes, 0 of 20 originals lose their ID in each of the four cases.
