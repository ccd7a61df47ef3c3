# K61: Two files with equal bytes got one ID

**Found by** an independent tester of the data tools (a model). With one manifest and two working directories, or the names `a.jpg` and `a.jpg ` with a space, the delete of one photo erased the other.

**Cause.** A line's path was trimmed, and resolved in the current directory, so an existing file looked renamed.

**Fix.** `MANIFEST.state` records where relative paths start, and a run from elsewhere appends absolute ones. A manifest without that record adopts the current directory only if one of its files is there. Outer spaces are quoted, and are tried first in an older line. `..` after a symbolic link is resolved, and a read error no longer counts as a rename. A third column, and absolute paths throughout, were rejected without building: programs read the two documented columns.

A file on a disk that is not mounted still looks like one whose directory was renamed.

**Cost.** A file beside the manifest, whose directory must be writable. An older manifest whose files were all renamed before the first new run uploads them again.

**Tests** that fail without the fix: `TestEqualFilesOfTwoWorkingDirectoriesGetTwoIDs`, `TestEqualFilesWhoseNamesDifferInSpacesKeepTheirIDs`, `TestEqualFileBehindASymbolicLinkGetsItsOwnID`, `TestUnreadableFileIsNotTakenAsRenamed`.

The tester's script now passes: 2 files get 2 IDs, in both forms.
