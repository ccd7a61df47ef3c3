# K215: An unmoved file lost its ID after a deduplication with hard links

**Found by** an independent tester of the fix of [K210](K210-equal-file-takes-renamed-id.md) (a model), which caused it. Ten files became hard links of equal ones, which were then removed. All ten got the IDs of the removed files. They failed if those photos were deleted, or if the other files were renamed instead.

**Cause.** The inode of any lost line outranked the line with the file's own path, even if no other file had a claim to that line.

**Fix.** A file with the path of one line and the inode of another waits until the walk has ended. It competes for the second line only if another file of the run has the inode of the first.

**Cost.** Such a file is read once more. After `mv a b` over an equal file, `b` keeps its own ID, because that leaves the same files.

**Test** that fails without the fix: `TestUnmovedFileKeepsItsIDAfterADeduplicationInRandomHistories`. `TestEqualFileTakesItsLineAtThePathOfARenamedFile` covers the exception.
