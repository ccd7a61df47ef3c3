# K1430: a new server on a path that a sibling had drained took that sibling's identity

**Found by** an independent tester of the fix of [K1042](K1042-added-disks-are-forgotten.md) (a model), which caused it. With one state directory, the new server failed on the sibling's lock, or became the sibling while that was stopped. No photo was lost.

**Cause.** Every entry of every list of the host related it to a start, also a drained path and the list of an earlier configuration.

**Fix.** Lists count their server's starts, and only the latest is used. A drained path relates it only while it is configured. A server is taken only if the start has all its configured paths, or finds all its directories.
Otherwise the start is refused, and `--accept-missing-directories` makes a new server.

**Cost.** Each start rewrites the list of a server that has one.

**Test.** `TestNewServerOnAPathThatASiblingHasGivenUpIsNotThatSibling`.
