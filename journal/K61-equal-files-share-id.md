# K61: Two files with equal bytes got one ID

**Found by** an independent tester of the data tools (a model). With one manifest and two working directories, or the names `a.jpg` and `a.jpg ` with a space, the delete of one photo erased the other.

**Cause.** A line's path was trimmed, and resolved in the current directory, so an existing file looked renamed.

**Fix.** `MANIFEST.state` records where relative paths start, and a run from elsewhere appends absolute ones. A manifest without that record [infers the directory](K118-old-manifest-uploads-again.md). Outer spaces are quoted, and are tried first in an older line. `..` after a symbolic link is resolved, and a read error no longer counts as a rename. A third column, and absolute paths throughout, were rejected without building: programs read the two documented columns.

The state file also records the mount points above the files. While one is not mounted, a file that equals one of its lines fails, and the error names the mount point.

**Open.** Two cases look exactly like a rename, which must keep the ID: the original has moved out of the uploaded paths (or another disk is on its mount point), and a manifest without a state file
is first used on a copy of its files. An equal file then takes the ID. Inode numbers were rejected without building: a move between file systems changes them, and old manifests have none.
`TestEqualFileGetsItsOwnIDWhileTheOriginalIsAtAnUnknownPath` is an expected failure.

**Cost.** A file beside the manifest, whose directory must be writable. Files whose disk has moved to another mount point fail until the old one is removed from the state file.

**Tests** that fail without the fix: `TestEqualFilesOfTwoWorkingDirectoriesGetTwoIDs`, `TestEqualFilesWhoseNamesDifferInSpacesKeepTheirIDs`, `TestEqualFileBehindASymbolicLinkGetsItsOwnID`, `TestUnreadableFileIsNotTakenAsRenamed`, `TestEqualFileFailsWhileTheOriginalIsNotMounted`, `TestEqualFileFailsWhileTheBaseDirectoryIsUnknown`.

The tester's script now passes: 2 files get 2 IDs, in both forms.
