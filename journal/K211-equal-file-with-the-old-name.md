# K211: An equal file with the old name of a renamed file takes its ID

**Open. Found by** a developer (a model) who fixed [K210](K210-equal-file-takes-renamed-id.md). The original is uploaded again, so no two files share an ID.

**Cause.** Two histories leave the same files, and need opposite results.

| The equal file | Looks the same as |
| --- | --- |
| A hard link, or a copy under `--equal-files=moved`, that has more of the original's old path than the original | A file in a renamed directory, beside a new link or copy |
| A copy at the old path, while the original is outside the run or has no recorded identity | A restored or copied directory |

**No fix.** `put` could only fail both histories, and the second of each is plain use. A run between the rename and the creation of the equal file avoids it.

**Test**, an expected failure: `TestEqualFileWithTheOldNameOfARenamedFileGetsItsOwnID`.
