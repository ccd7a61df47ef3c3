# K88: a `peers` file of an unknown version was overwritten

**Found by** an independent tester of the storage path (a model).

**Cause.** The owners of `peers` and `salvage` ignored every read error, and read only the first intact copy.

**Fix.** `datadir` reads every copy of every state file before it writes anything, and fails the start at an unknown version. Each later replacement
checks the version too, as do the scrubs of a log's header and of a journal.

**Cost.** One small read before each write of a state file.

**Tests.** `datadir.TestStateFileOfAnUnknownVersionIsKept` and `needlelog.TestRepairHeaderKeepsAnUnknownVersion`.
On real processes, the server of the original case exits and leaves the file unchanged.
