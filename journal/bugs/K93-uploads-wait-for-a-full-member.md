# K93: one server without free inodes made uploads fail

**Found by** an independent tester of operator accidents (a model). With 1 of 18 servers out of inodes, 8 uploads got 503 after `seal --all`.

**Cause.** A new volume delays its first upload for up to a minute, until each member that answers polls has caught up. The full server answered
polls, but could not create a journal. It had not reported the lack of space yet, so the leader had put it into the new volumes.
Any other write error has the same effect.

**Fix.** The answer to a poll says if a write of that journal has lately failed. The primary then waits for that member no more than for an unreachable one.

**Cost.** Such a volume starts with 13 journals. The field is optional, so older servers ignore it.

**Test.** `journalsync.TestMemberThatCannotCreateItsJournalDoesNotDelayTheFirstUpload`.
Four concurrent runs on real processes each had 8 failed uploads before the fix, and none after it.
