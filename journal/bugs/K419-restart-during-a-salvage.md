# K419: `retire` erased a file whose read error had cost the salvage a photo

**Found by** an independent tester of the storage path (a model), on real processes. A sector gave an I/O error during a salvage. The error ended, and its server restarted before the salvage did.
The photo was reported as lost, and `retire` erased the file that held it intact.

**Cause.** A server leaves its damaged files out of the salvage record, but a restart clears the mark of a sector that reads again.

**Fix.** The request that stores a record names the boot ID that the server had when the salvage began. A server with another one refuses a record that does not cover every photo.

**Cost.** Such a salvage must be repeated. Two messages have one more optional field, so the fix needs a new command and a new server.

**Test.** `filedrop.TestPartialSalvageCoversNoFileOfAServerThatHasRestarted` failed before. On real processes, the salvage fails with that reason, and the file stays.

**Later.** A directory that missed the record of a second salvage kept that of the first, and a restart took either one. A shard that had just given an I/O error was then covered again.
Differing copies now cover only the files that both cover. Revisions were rejected, because two directories that each ran alone can have the same one. `filedrop.TestDirectoryThatMissedASalvageCoversNoFileAgain` covers both orders.
