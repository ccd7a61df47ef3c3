# K31: Damage to a running master's database can end the process

**Found by** the project's own review of bbolt.

**Symptom.** A branch page that names itself as a child ended the process with a stack overflow at the next write. Other damage stayed until the next start, which discarded the log.

**Cause.** bbolt trusts the page IDs and sizes in its file, and Go cannot recover from an endless recursion.

**Fix.** Before each transaction, the project's bounds-checked reader walks the pages that bbolt will use: the path to the last leaf of each bucket
for an append, and otherwise the whole file, with its digest. The whole check also runs once a minute. A file that fails, or was removed or replaced, is rewritten from memory.

Damage between the check and the transaction that follows it is not covered. Only a store without bbolt would close that interval.

**Cost.** One `mmap` for each commit, and one read of the file each minute. Not timed.

**Tests.** `consensus.TestWriteSurvivesACycleInTheOpenDatabase`, which overflowed the stack before, and `TestIdleDatabaseIsScrubbed`.
