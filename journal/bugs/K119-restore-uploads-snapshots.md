# K119: The restore uploaded snapshot directories, and revived deleted photos

**Found by** an independent tester of the data tools' fixes (a model). With `photos/.snapshot/`, 10 of 10 deleted photos were readable again, and each live ID had two new ones.

**Cause.** The backup maintains only the top level of `photos/`, and `put` recursed. The salvage script had the same fault.

**Fix.** `put --verify-names` reads only what `get` and `salvage` write: the top level, and `VOLUME/ID`. It names the other subdirectories that it skips.

**Cost.** Other subdirectories must be given as arguments.

**Tests** that fail without the fix: `TestVerifiedUploadSkipsSnapshotDirectories`.

The tester's script now passes.
