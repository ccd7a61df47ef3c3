# K61: Two files with equal bytes got one ID

**Found by** an independent tester of the data tools (a model). With one manifest and two working directories, or the names `a.jpg` and `a.jpg ` with a space, the delete of one photo erased the other.
So it did if the original had left the uploaded paths, or if a manifest without a state file was first used on a copy of its files.

**Cause.** Any equal file counted as renamed if a line's path lacked its content. That path was also trimmed, and resolved in the current directory.

**Fix.** `MANIFEST.state` records where relative paths start, and the mount points above the files. A manifest without that record [infers the directory](K118-old-manifest-uploads-again.md).
Outer spaces are quoted, `..` after a symbolic link is resolved, and a read error no longer counts as a rename.

`MANIFEST.sources` records each file's identity: the file system's ID, the inode number, and the creation time or else the modification time. A symbolic link has its own. Only a file with that identity takes a line by itself.
Any other equal file waits for the end of the walk, which may find the original: an independent tester of the operator's tools (a model) saw a copy take the ID of a file in a renamed album.
If the line is still free, the file fails until `--equal-files` says `moved` or `new`: `mv` to another file system and `cp -a` give the same result, and a silent upload would restore deleted photos.
It is a separate file, because programs read the manifest's two columns, and the state file is held in memory. With `--verify-names`, the ID in the name is the identity.

A file with the path and the content of a line is still that line's file, as a restored directory or a copy of the manifest with its files needs, unless [the run finds the original](K210-equal-file-takes-renamed-id.md). Each ID has one current path.

**Cost.** About 85 bytes per file in a second file beside the manifest, and twice the temporary suffix index. `--equal-files` is needed once after a move to another file system,
after a rename that precedes the first run on an older manifest, and for a new file that equals a removed one. Files whose disk has another mount point fail until the old one is removed from the state file.

**Tests** that fail without the fix: `TestEachFileKeepsOneUnsharedIDInRandomHistories` (19 of its 20 seeds; 700 seeds pass with the fix), `TestEqualFileGetsItsOwnIDWhileTheOriginalIsAtAnUnknownPath`, `TestFilesThatAreCopiedAndRemovedKeepTheirIDsOnRequest`, `TestCopyThatIsVisitedBeforeItsRenamedOriginalGetsItsOwnID`,
`TestEqualFilesOfTwoWorkingDirectoriesGetTwoIDs`, `TestEqualFilesWhoseNamesDifferInSpacesKeepTheirIDs`, `TestEqualFileBehindASymbolicLinkGetsItsOwnID`, `TestUnreadableFileIsNotTakenAsRenamed`, `TestEqualFileFailsWhileTheOriginalIsNotMounted`, `TestEqualFileFailsWhileTheBaseDirectoryIsUnknown`.

On real processes, the equal file now fails, and the original gets its ID back when it returns under another name.
