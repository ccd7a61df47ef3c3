# K258: A journal stayed marked as damaged after one failed write

**Found by** an independent tester of the storage path (a model), as a lead, and reproduced in a test of 15 servers in one process.

**Symptom.** A member that had caught up reported an intact journal, but its file kept the mark. At the next total restart it did not count among the 6 intact journals.

**Cause.** The rewrite that clears the mark was tried once per catch-up.

**Fix.** It is repeated, after 250 ms at first and every 30 s at last, while the server remains caught up on the volume.

**Cost.** Those attempts, while the disk refuses them.

**Test** that fails without the fix: `journalsync.TestJournalIsMarkedIntactAfterAFailedWrite`. The case was not run on real processes.
