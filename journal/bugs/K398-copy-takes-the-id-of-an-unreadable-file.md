# K398: A copy at the old path took the ID of a renamed file that was unreadable

**Found by** reading, as a lead. A developer (a model) reproduced it. The renamed file failed with "permission denied", and got a new ID once it was readable.

**Cause.** A file became a rival for a line ([K210](K210-equal-file-takes-renamed-id.md)) only once its checksum was known.

**Fix.** An unreadable file is a rival for each line with its inode, so the copy fails too. A file in an unreadable directory is outside the run ([K211](K211-equal-file-with-the-old-name.md)).

**Cost.** An unreadable file is tried twice, and reported after the walk.

**Test** that fails without the fix: `TestCopyAtTheOldPathTakesNoIDOfAnUnreadableRenamedFile`. On real processes, the original lost its ID before the fix, and keeps it now.
