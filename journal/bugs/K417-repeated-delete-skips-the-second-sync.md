# K417: A delete that was repeated after a restart was confirmed without the second sync

**Found by** reading the code (a model), and reproduced by an independent tester of the storage path (a model). All 14 servers were killed between the two syncs of [K331](K331-damaged-last-journal-append.md).
The repeated delete got 204. After a power loss and damage to the last byte of each journal, the photo got 200. That is far beyond the tolerance.

**Cause.** The new synced size was only in the page cache. The repeat appended nothing, so no sync was pending.

**Fix.** Each loaded journal with tombstones has a pending sync of its size, which its next use starts.

**Cost.** One more sync per journal and start, when that journal is next written or verified. A failed directory starts none of them, which `TestFailureOfADirectorySyncsNoJournalOfAnother` checks.

**Test.** `tombstone.TestDeleteThatIsRepeatedAfterARestartSyncsTheSize` failed before. On real processes, the photo gets 503.
