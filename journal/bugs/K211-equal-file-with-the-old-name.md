# K211: An equal file with the old name of a renamed file takes its ID

**Found by** a developer (a model) who fixed [K210](K210-equal-file-takes-renamed-id.md). The original is uploaded again, so no two files share an ID.

**Cause.** Two histories leave the same files, and need opposite results.

| The equal file | Looks the same as |
| --- | --- |
| A hard link, or a copy under `--equal-files=moved`, that has more of the original's old path than the original | A file in a renamed directory, beside a new link or copy |
| A copy at the old path, while the original is outside the run or has no recorded identity | A restored or copied directory |

**No inference can fix it.** After a run has stored `photos/a`, `put` sees only the files, so it gives both histories of a pair the same result.

| The ID belongs to | First history | Second history |
| --- | --- | --- |
| `b` in the first, `other/a` in the second | `mv a b; ln b other/a` | `mv a other/a; ln other/a b` |
| `../x` in the first, `a` in the second | `mv a ../x; cp ../x a`, to keep a copy | The same commands, to restore `a` or to put it on other storage |

The first pair leaves two names of one inode, and a file system does not record which is older. On real processes, both give the ID to `other/a`.
The second pair differs only in intent, and the manual of 9004693 promises the old ID to "a file whose path and checksum match a line".

**Tried:** failing both histories. Each attempt ended its half of this bug, but made plain use fail, and was undone.

| Attempt | What then failed |
| --- | --- |
| Hard links tie whatever their paths, as do copies under `--equal-files=moved` | 10 of 10 random histories in which files move to other directories beside a new link or copy |
| A file with a line's path and another inode needs `--equal-files=moved` | 10 of 10 random histories with a deduplication, and 3 tests of a copied directory |

Each file still gets an ID of its own with its exact bytes. A run between the rename and the creation of the equal file avoids the exchange.

**Fix.** `put` [no longer infers renames](../manifest-keys.md). The file with a line's path and content has its ID, by definition. A user who means the other file runs `manifest move` before the next `put`.

**Test** of both results: `TestEqualFileWithTheOldNameOfARenamedFileKeepsTheIDUnlessTheMoveIsRecorded`.
